package idem.verifier.program;

/** A value is more than one array of bytes can hold. Like the end of the heap, that ends the run, on every executor. */
public final class ValueTooLargeError extends Error {
    /** Just under 2 GiB, which leaves room for the headers of a batch or a layer. */
    public static final int MOST_WORDS = 2_047 << 18;

    private ValueTooLargeError() {
        super(
                "a value is too large to send, since the limit is just under 2 GiB; send it in parts, or have objects read it from the input");
    }

    /** Throws if a value of so many 32-bit words can't be sent. */
    public static void requireFits(int words) {
        if (words > MOST_WORDS) {
            throw new ValueTooLargeError();
        }
    }
}
