package idem.verifier.runtime.kernel;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicInteger;

/** One thread's scratch memory for kernels. Nothing in it outlasts a call. */
public final class Workspace {
    private static final AtomicInteger MADE = new AtomicInteger();

    /** This thread's, among the {@link Accounts} of any kernel. */
    final int account = Accounts.of(MADE.getAndIncrement());

    /** How many iterations the loop had offered for the present call. */
    int offered;

    private long[] words = {};
    private MemorySegment segment = MemorySegment.NULL;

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
}
