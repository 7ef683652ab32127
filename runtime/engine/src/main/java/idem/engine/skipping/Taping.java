package idem.engine.skipping;

/**
 * What a whole plan needs to be a base for skipping.
 *
 * @param salt the SHA-256 of its {@link Fingerprints}, which decide every word of its tapes
 * @param pooledBytes objects don't get on evenly, so the {@link TapeBudget} has this much before any work is done
 */
public record Taping(byte[] salt, Shares shares, long pooledBytes) {
    public static final long POOLED_BYTES = 32 << 20;

    private static final int NS_PER_BYTE_OF_ONE_OBJECT = 800;
    private static final int LEAST_NS_PER_BYTE = 10;
    private static final int MOST_NS_PER_BYTE = 128;

    /**
     * Returns the work that earns a byte of tape, which takes about 3 ns to pack, seal and store. The more objects there are, the fewer of them
     * an edit tends to reach, and the more is spent.
     */
    int nsPerByte() {
        return Math.clamp(
                (long) (NS_PER_BYTE_OF_ONE_OBJECT / Math.sqrt(shares.history().length)),
                LEAST_NS_PER_BYTE,
                MOST_NS_PER_BYTE);
    }
}
