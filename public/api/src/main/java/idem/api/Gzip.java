package idem.api;

import java.io.ByteArrayOutputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

// A file is one or more members (RFC 1952), each with its numbers in little-endian order:
//
//   1f 8b 08 | flags | 6 bytes | extra? | name? | comment? | header's CRC-16? | deflated data | CRC-32 | length
/** Unpacks every byte of a gzip file. The JDK's stream takes a member whose header it can't read for the file's end. */
final class Gzip {
    private static final short MAGIC = (short) 0x8b1f;
    private static final byte DEFLATE = 8;
    private static final int HAS_HEADER_CRC = 2;
    private static final int HAS_EXTRA = 4;
    private static final int HAS_NAME = 8;
    private static final int HAS_COMMENT = 16;
    private static final int RESERVED = 0xe0;
    private static final int TIME_AND_SYSTEM_BYTES = 6;

    private final ByteBuffer zipped;
    private final ByteArrayOutputStream content = new ByteArrayOutputStream();
    private final byte[] piece = new byte[1 << 16];

    private Gzip(byte[] zipped) {
        this.zipped = ByteBuffer.wrap(zipped).order(ByteOrder.LITTLE_ENDIAN);
    }

    static byte[] unzip(String file, byte[] zipped) {
        Gzip gzip = new Gzip(zipped);
        try {
            do {
                gzip.skipHeader();
                gzip.inflate();
            } while (gzip.zipped.hasRemaining());
        } catch (DataFormatException | BufferUnderflowException _) {
            throw new InvalidInputException(file, "this is not a whole gzip file");
        }
        return gzip.content.toByteArray();
    }

    private void skipHeader() throws DataFormatException {
        int start = zipped.position();
        require(zipped.getShort() == MAGIC && zipped.get() == DEFLATE);
        int flags = zipped.get();
        require((flags & RESERVED) == 0);
        zipped.get(piece, 0, TIME_AND_SYSTEM_BYTES);
        if ((flags & HAS_EXTRA) != 0) {
            zipped.get(piece, 0, Short.toUnsignedInt(zipped.getShort()));
        }
        for (int texts = Integer.bitCount(flags & (HAS_NAME | HAS_COMMENT)); texts > 0; ) {
            texts -= zipped.get() == 0 ? 1 : 0;
        }
        if ((flags & HAS_HEADER_CRC) != 0) {
            CRC32 checksum = new CRC32();
            checksum.update(zipped.slice(start, zipped.position() - start));
            require(zipped.getShort() == (short) checksum.getValue());
        }
    }

    private void inflate() throws DataFormatException {
        CRC32 checksum = new CRC32();
        try (Inflater inflater = new Inflater(true)) {
            inflater.setInput(zipped);
            while (!inflater.finished()) {
                require(zipped.hasRemaining());
                int length = inflater.inflate(piece);
                checksum.update(piece, 0, length);
                content.write(piece, 0, length);
            }
            require(zipped.getInt() == (int) checksum.getValue());
            require(zipped.getInt() == (int) inflater.getBytesWritten());
        }
    }

    private static void require(boolean sound) throws DataFormatException {
        if (!sound) {
            throw new DataFormatException();
        }
    }
}
