package idem.engine.snapshot;

import java.util.List;

/**
 * Bytes that never change, and that several images in a row will hold before they go, such as part of a queue. They are hashed
 * once, and stored as one chunk.
 */
public final class Sealed {
    final ChunkName name;
    private final byte[] bytes;

    /** Takes over an array. */
    public Sealed(byte[] bytes) {
        this(bytes, ChunkName.of(bytes, 0, bytes.length));
    }

    Sealed(byte[] bytes, ChunkName name) {
        this.bytes = bytes;
        this.name = name;
    }

    /** Copies the elements from {@code from} up to but not including {@code to}. */
    public static Sealed ofInts(int[] values, int from, int to) {
        byte[] bytes = new byte[Math.multiplyExact(to - from, Integer.BYTES)];
        ArrayBytes.copy(values, (long) from * Integer.BYTES, bytes, 0, bytes.length);
        return new Sealed(bytes);
    }

    /** Returns the ints of some blocks that {@link #ofInts} made, end to end. */
    public static int[] toInts(List<Sealed> blocks) {
        long sizeBytes = blocks.stream().mapToLong(block -> block.bytes.length).sum();
        int[] values = new int[Math.toIntExact(sizeBytes / Integer.BYTES)];
        long atBytes = 0;
        for (Sealed block : blocks) {
            ArrayBytes.copy(block.bytes, 0, values, atBytes, block.bytes.length);
            atBytes += block.bytes.length;
        }
        return values;
    }

    public byte[] bytes() {
        return bytes;
    }
}
