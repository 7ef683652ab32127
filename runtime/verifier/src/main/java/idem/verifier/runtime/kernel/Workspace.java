package idem.verifier.runtime.kernel;

/** One thread's scratch memory for kernels. Nothing in it outlasts a call. */
public final class Workspace {
    private long[] words = {};
    private int draw;

    long[] words(int length) {
        if (words.length < length) {
            words = new long[length];
        }
        return words;
    }

    /** {@return true once in 256 calls} It does not count them, since two loops that take turns would not both be chosen. */
    boolean isChosen() {
        draw = draw * 1_664_525 + 1_013_904_223;
        return draw >>> 24 == 0;
    }
}
