package idem.engine.run;

import idem.verifier.stored.Tag;

/** Where a run stands. Every phase but the first and the last is final. */
public enum Phase {
    @Tag(1)
    RUNNING,
    /** Nothing can move any more. The outcome says whether objects failed or were left waiting. */
    @Tag(2)
    FINISHED,
    /** The run could not be carried on: state was lost, a replay disagreed, or a machine's limit was reached. */
    @Tag(3)
    FAILED,
    @Tag(4)
    CANCELLED,
    /** Is only ever told to users, of a run that is {@link #RUNNING} by its state, and waits for room on the nodes. */
    @Tag(5)
    QUEUED;

    /** Returns what a user is told of a run in this phase: one that has finished with an error has failed. */
    public Phase given(String error) {
        return this == FINISHED && !error.isEmpty() ? FAILED : this;
    }
}
