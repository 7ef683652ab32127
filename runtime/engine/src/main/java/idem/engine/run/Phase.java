package idem.engine.run;

/** Where a run stands. Every phase but the first and the last is final. */
public enum Phase {
    RUNNING,
    /** Nothing can move any more. The outcome says whether objects failed or were left waiting. */
    FINISHED,
    /** The run could not be carried on: state was lost, a replay disagreed, or a machine's limit was reached. */
    FAILED,
    CANCELLED,
    /** Is only ever told to users, of a run that is {@link #RUNNING} by its state, and waits for room on the nodes. */
    QUEUED;

    /** Returns what a user is told of a run in this phase: one that has finished with an error has failed. */
    public Phase given(String error) {
        return this == FINISHED && !error.isEmpty() ? FAILED : this;
    }
}
