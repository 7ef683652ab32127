package idem.verifier.rewrite;

/** Whether a loop can run in vectors. */
public sealed interface LoopVerdict permits SumLoop, LoopVerdict.Scalar {
    /** @param reason a clause about the loop, such as "it has a branch" */
    record Scalar(String reason) implements LoopVerdict {}
}
