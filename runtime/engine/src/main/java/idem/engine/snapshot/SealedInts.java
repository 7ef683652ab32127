package idem.engine.snapshot;

import org.jspecify.annotations.Nullable;

/** Like {@link Sealed}, but for arrays that are in use elsewhere. They are stored end to end, and no copy of them is kept. */
public final class SealedInts {
    final int lengthBytes;
    private final int[][] parts;

    /** Null until an image holds it. */
    @Nullable
    ChunkName name;

    /** None of the arrays may change from now on. */
    public SealedInts(int[][] parts) {
        this.parts = parts;
        long bytes = 0;
        for (int[] part : parts) {
            bytes += ArrayBytes.size(part);
        }
        lengthBytes = Math.toIntExact(bytes);
    }

    public int length() {
        return lengthBytes / Integer.BYTES;
    }

    public int[] part(int index) {
        return parts[index];
    }

    void copyTo(byte[] target, int offset) {
        int at = offset;
        for (int[] part : parts) {
            ArrayBytes.copy(part, 0, target, at, ArrayBytes.size(part));
            at += part.length * Integer.BYTES;
        }
    }
}
