package idem.verifier.runtime.kernel;

import java.lang.foreign.MemorySegment;

/** One thread's scratch memory for kernels. Nothing in it outlasts a call. */
public final class Workspace {
    private long[] words = {};
    private MemorySegment segment = MemorySegment.NULL;
    private int draw;

    public long[] words() {
        return words;
    }

    /** {@return the same words, for native code} */
    public MemorySegment segment() {
        return segment;
    }

    void reserve(int length) {
        if (words.length < length) {
            long[] longer = new long[length];
            segment = MemorySegment.ofArray(longer);
            words = longer;
        }
    }

    /** {@return true once in 256 calls} It does not count them, since two loops that take turns would not both be chosen. */
    boolean isChosen() {
        draw = draw * 1_664_525 + 1_013_904_223;
        return draw >>> 24 == 0;
    }
}
