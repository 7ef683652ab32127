package idem.api.spi;

import idem.api.InvalidInputException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

// A file is one or more members (RFC 1952), each with its numbers in little-endian order:
//
//   1f 8b 08 | flags | 6 bytes | extra? | name? | comment? | header's CRC-16? | deflated data | CRC-32 | length
/** Unpacks every byte of a gzip file. The JDK's stream takes a member whose header it can't read for the file's end. */
public final class Gzip implements AutoCloseable {
    /** The first three bytes: the format's mark, and the number of the deflate method. */
    public static final int MAGIC = 0x088b1f;

    private static final int HAS_HEADER_CRC = 2;
    private static final int HAS_EXTRA = 4;
    private static final int HAS_NAME = 8;
    private static final int HAS_COMMENT = 16;
    private static final int RESERVED = 0xe0;
    private static final int TIME_AND_SYSTEM_BYTES = 6;

    /** How the extra field of bgzip begins: "BC", and a length of 2. */
    private static final int BGZIP_FIELD = 0x0002_4342;

    /** Gives the zipped bytes, and never fewer than were asked for. */
    @FunctionalInterface
    public interface Source {
        /** Copies {@code length} bytes, from {@code position} on. */
        void read(long position, byte[] into, int offset, int length);
    }

    /** Takes the unpacked bytes, in order. */
    @FunctionalInterface
    public interface Sink {
        /** Takes the next bytes, from an array that will be used again. */
        void write(byte[] bytes, int offset, int length);
    }

    private final String name;
    private final long zippedBytes;
    private final Source zipped;
    private final ByteBuffer window;
    private final CRC32 checksum = new CRC32();
    private final Inflater inflater = new Inflater(true);
    private long windowEnd;
    private boolean isInMember;

    /** Of the writers of several members, only bgzip marks the end, with an empty one. */
    private boolean awaitsEndMarker;

    /** Reads nothing yet, and later at most {@code windowBytes} at a time. */
    public Gzip(String name, long zippedBytes, Source zipped, int windowBytes) {
        this.name = name;
        this.zippedBytes = zippedBytes;
        this.zipped = zipped;
        window = ByteBuffer.allocate(windowBytes).limit(0);
    }

    /** {@return whether a file of that name is unpacked when it is opened} */
    public static boolean isItsName(String name) {
        return FileNames.endsIn(name, ".gz");
    }

    /**
     * Unpacks a whole file.
     *
     * @throws InvalidInputException if it is damaged
     */
    public static void unpack(String name, long zippedBytes, Source zipped, Sink content) {
        byte[] piece = new byte[1 << 18];
        try (Gzip gzip = new Gzip(name, zippedBytes, zipped, 1 << 16)) {
            int filled;
            do {
                filled = gzip.read(piece, piece.length);
                content.write(piece, 0, filled);
            } while (filled == piece.length);
        }
    }

    /**
     * Unpacks the next bytes into the start of an array.
     *
     * @return how many, which is less than {@code length} only at the file's end
     * @throws InvalidInputException if the file is damaged
     */
    public int read(byte[] into, int length) {
        int filled = 0;
        try {
            while (filled < length && (isInMember || beginsMember())) {
                filled += inflate(into, filled, length - filled);
            }
        } catch (DataFormatException _) {
            throw new InvalidInputException(name, "this is not a whole gzip file");
        }
        return filled;
    }

    @Override
    public void close() {
        inflater.close();
    }

    private boolean beginsMember() throws DataFormatException {
        if (windowEnd > 0 && windowEnd == zippedBytes && !window.hasRemaining()) {
            require(!awaitsEndMarker);
            return false;
        }
        skipHeader();
        checksum.reset();
        inflater.reset();
        isInMember = true;
        return true;
    }

    private void skipHeader() throws DataFormatException {
        checksum.reset();
        require(number(3) == MAGIC);
        int flags = number(1);
        require((flags & RESERVED) == 0);
        skip(TIME_AND_SYSTEM_BYTES);
        int extra = (flags & HAS_EXTRA) == 0 ? 0 : number(2);
        int first = Math.min(extra, Integer.BYTES);
        awaitsEndMarker = number(first) == BGZIP_FIELD;
        skip(extra - first);
        for (int texts = Integer.bitCount(flags & (HAS_NAME | HAS_COMMENT)); texts > 0; ) {
            texts -= number(1) == 0 ? 1 : 0;
        }
        if ((flags & HAS_HEADER_CRC) != 0) {
            require((checksum.getValue() & 0xffff) == number(2));
        }
    }

    private int inflate(byte[] into, int offset, int most) throws DataFormatException {
        inflater.setInput(unread());
        int length = inflater.inflate(into, offset, most);
        checksum.update(into, offset, length);
        if (inflater.finished()) {
            require((int) checksum.getValue() == number(4));
            require((int) inflater.getBytesWritten() == number(4));
            awaitsEndMarker &= inflater.getBytesWritten() > 0;
            isInMember = false;
        }
        return length;
    }

    private void skip(int bytes) throws DataFormatException {
        for (int skipped = 0; skipped < bytes; skipped++) {
            number(1);
        }
    }

    /** Reads a number, and adds its bytes to the checksum, which is the header's until the data begins. */
    private int number(int bytes) throws DataFormatException {
        int value = 0;
        for (int at = 0; at < bytes; at++) {
            int b = Byte.toUnsignedInt(unread().get());
            checksum.update(b);
            value |= b << (Byte.SIZE * at);
        }
        return value;
    }

    private ByteBuffer unread() throws DataFormatException {
        if (!window.hasRemaining()) {
            int length = (int) Math.min(window.capacity(), zippedBytes - windowEnd);
            require(length > 0);
            zipped.read(windowEnd, window.array(), 0, length);
            windowEnd += length;
            window.clear().limit(length);
        }
        return window;
    }

    private static void require(boolean sound) throws DataFormatException {
        if (!sound) {
            throw new DataFormatException();
        }
    }
}
