package idem.codecs;

import com.jcraft.jzlib.Deflater;
import com.jcraft.jzlib.JZlib;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.snappy.SnappyCompressor;
import io.airlift.compress.snappy.SnappyDecompressor;
import io.airlift.compress.zstd.ZstdDecompressor;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.format.CompressionCodec;

/** Each call has a compressor of its own, so that nothing of one call's bytes can show in another's. */
final class Compression {
    static final Set<CompressionCodec> READABLE = EnumSet.of(
            CompressionCodec.UNCOMPRESSED,
            CompressionCodec.SNAPPY,
            CompressionCodec.GZIP,
            CompressionCodec.ZSTD,
            CompressionCodec.LZ4_RAW);

    private static final int DEFLATE_LEVEL = 4;

    /** A Zstandard frame begins with four bytes that are always the same, one of flags, and one for its window unless a flag says that it has none. */
    private static final int ZSTD_FLAGS_AT = 4, ZSTD_WINDOW_AT = 5, ZSTD_NO_WINDOW = 0x20;

    private static final int ZSTD_WINDOW_OF_8_MIB = 0x68;

    private Compression() {}

    /** {@return exactly {@code length} bytes, unpacked from all of {@code packed} after {@code start}} */
    static byte[] unpack(CompressionCodec codec, byte[] packed, int start, int length) throws IOException {
        byte[] content = new byte[length];
        int size = packed.length - start;
        int unpacked = switch (codec) {
            case SNAPPY -> new SnappyDecompressor().decompress(packed, start, size, content, 0, length);
            case ZSTD ->
                new ZstdDecompressor().decompress(withSmallWindow(packed, start), start, size, content, 0, length);
            case LZ4_RAW -> new Lz4Decompressor().decompress(packed, start, size, content, 0, length);
            case GZIP -> gunzip(new ByteArrayInputStream(packed, start, size), content);
            default -> throw new IOException(codec.name());
        };
        if (unpacked != length) {
            throw new IOException("a page's length is not what its header says");
        }
        return content;
    }

    static byte[] snappy(byte[] content) {
        SnappyCompressor compressor = new SnappyCompressor();
        byte[] packed = new byte[compressor.maxCompressedLength(content.length)];
        return Arrays.copyOf(packed, compressor.compress(content, 0, content.length, packed, 0, packed.length));
    }

    /** The JDK's deflater is the system's zlib, and its builds pack the same bytes in different ways. */
    static byte[] deflate(byte[] content) throws IOException {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        Deflater deflater = new Deflater(DEFLATE_LEVEL, true);
        byte[] piece = new byte[1 << 16];
        deflater.setInput(content);
        do {
            deflater.setOutput(piece);
            int status = deflater.deflate(JZlib.Z_SYNC_FLUSH);
            if (status != JZlib.Z_OK && status != JZlib.Z_BUF_ERROR) {
                throw new IOException("deflating failed with status " + status);
            }
            packed.write(piece, 0, deflater.getNextOutIndex());
        } while (deflater.getAvailOut() == 0);
        return packed.toByteArray();
    }

    /** The library refuses a window over 8 MiB, although it keeps none: it looks back into the whole of its output. */
    private static byte[] withSmallWindow(byte[] packed, int start) {
        if ((packed[start + ZSTD_FLAGS_AT] & ZSTD_NO_WINDOW) != 0
                || Byte.toUnsignedInt(packed[start + ZSTD_WINDOW_AT]) <= ZSTD_WINDOW_OF_8_MIB) {
            return packed;
        }
        byte[] frame = packed.clone();
        frame[start + ZSTD_WINDOW_AT] = ZSTD_WINDOW_OF_8_MIB;
        return frame;
    }

    /** Any zlib will do for reading, since a stream has only one content. Reading past the end checks its checksum. */
    private static int gunzip(InputStream packed, byte[] content) throws IOException {
        try (InputStream in = new GZIPInputStream(packed, 1 << 16)) {
            int length = in.readNBytes(content, 0, content.length);
            return in.read() < 0 ? length : -1;
        }
    }
}
