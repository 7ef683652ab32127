package idem.verifier.rewrite;

/** Whether a loop can run in vectors. */
public sealed interface LoopVerdict permits SumLoop, LoopVerdict.Scalar {
    /** The reason is a clause about the loop, such as "it has a branch". */
    record Scalar(String reason) implements LoopVerdict {}
}
