package idem.verifier.vectorizer.ir;

/**
 * Bounds the work of judging a loop, much of which grows with the square of its length. It counts steps and not time, so that every
 * machine comes to the same verdict. A step is about what it takes to copy one entry of a map.
 */
public final class Budget {
    /** This is up to a second, and over ten times what any of the benchmarks' loops takes. */
    public static final long MOST_STEPS = 15_000_000;

    private final long limit;
    private long spent;

    public Budget(long limit) {
        this.limit = limit;
    }

    /** Throws {@link NotVectorizable} if that is more than is left. */
    public void spend(long steps) {
        spent += steps;
        if (isExhausted()) {
            throw new NotVectorizable("it is too long");
        }
    }

    public boolean isExhausted() {
        return spent > limit;
    }

    public long spent() {
        return Math.min(spent, limit);
    }
}
