package idem.engine.wire;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import java.util.zip.Adler32;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;

/** Shrinks what hundreds of nodes are sent at once, or one must keep for a while. Inflating is native code, and so is quick even on a cold node. */
public final class Deflation {
    private static final byte[] NO_SAMPLE = {};

    private static final int PART_BYTES = 1 << 20;
    private static final byte[] ZLIB_HEADER = {0x78, 0x01};

    private Deflation() {}

    /** Deflates parts of a large array on all cores, and joins them into one stream. The result does not depend on the cores. */
    public static byte[] deflateInParts(byte[] bytes) {
        if (bytes.length <= PART_BYTES) {
            return deflate(bytes);
        }
        var joined = new ByteArrayOutputStream();
        joined.writeBytes(ZLIB_HEADER);
        IntStream.range(0, Math.ceilDiv(bytes.length, PART_BYTES))
                .parallel()
                .mapToObj(part -> deflatePart(bytes, part * PART_BYTES))
                .forEachOrdered(joined::writeBytes);
        var checksum = new Adler32();
        checksum.update(bytes);
        joined.writeBytes(ByteBuffer.allocate(Integer.BYTES)
                .putInt((int) checksum.getValue())
                .array());
        return joined.toByteArray();
    }

    public static byte[] deflate(byte[] bytes) {
        return deflate(bytes, NO_SAMPLE);
    }

    /** Saves what the bytes have in common with a {@code sample}, which it then takes to inflate them. */
    public static byte[] deflate(byte[] bytes, byte[] sample) {
        var deflated = new ByteArrayOutputStream();
        try (var deflater = new Deflater(Deflater.BEST_SPEED);
                var out = new DeflaterOutputStream(deflated, deflater)) {
            if (sample.length > 0) {
                deflater.setDictionary(sample);
            }
            out.write(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return deflated.toByteArray();
    }

    public static byte[] inflate(byte[] deflated) {
        try (var in = new InflaterInputStream(new ByteArrayInputStream(deflated))) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new MalformedException("a message can't be inflated", e);
        }
    }

    /** Counts the bytes that {@link #inflate(byte[])} would give, up to a limit, and keeps none of them. */
    public static long inflatedSize(byte[] deflated, long limit) {
        try (var in = new InflaterInputStream(new ByteArrayInputStream(deflated))) {
            byte[] piece = new byte[16 << 10];
            long size = 0;
            for (int count; size < limit && (count = in.read(piece)) >= 0; ) {
                size += count;
            }
            return size;
        } catch (IOException e) {
            throw new MalformedException("a message can't be inflated", e);
        }
    }

    public static byte[] inflate(byte[] deflated, byte[] sample) {
        try (var inflater = new Inflater();
                var in = new InflaterInputStream(InputStream.nullInputStream(), inflater)) {
            // It reads the header, and stops there to ask for the sample.
            inflater.setInput(deflated);
            var _ = inflater.inflate(new byte[1]);
            inflater.setDictionary(sample);
            return in.readAllBytes();
        } catch (IOException | DataFormatException e) {
            throw new MalformedException("a page can't be inflated", e);
        }
    }

    /** A flush ends a part on a whole byte, and only the last ends the stream. */
    private static byte[] deflatePart(byte[] bytes, int from) {
        int length = Math.min(PART_BYTES, bytes.length - from);
        var deflated = new ByteArrayOutputStream();
        try (var deflater = new Deflater(Deflater.BEST_SPEED, true)) {
            var out = new DeflaterOutputStream(deflated, deflater, PART_BYTES / 16, true);
            out.write(bytes, from, length);
            if (from + length == bytes.length) {
                out.finish();
            } else {
                out.flush();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return deflated.toByteArray();
    }
}
