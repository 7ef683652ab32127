package idem.verifier.program;

/** The size of the stack on which program code runs. It is the same in the check and in each executor, whatever -Xss says. */
public final class Stacks {
    /**
     * The documents promise a depth of 30,000 calls with 50 words of variables each, and the tests reach it with 100.
     * Only the part that a thread has used takes memory.
     */
    public static final long BYTES = 64L << 20;

    private Stacks() {}
}
