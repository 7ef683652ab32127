package idem.bench.history;

/** Evidence that a promise was broken. */
public record Violation(Promise promise, String evidence) {
    /** The first five are the README's, in order. */
    public enum Promise {
        RIGHT_BYTES,
        SAVED_STAYS,
        EXACTLY_ONCE,
        REFUSES_RACES,
        STOPS_CLEANLY,
        /** Faults that the cluster tolerates cost time and nothing else. */
        FINISHES
    }

    @Override
    public String toString() {
        return promise + ": " + evidence;
    }
}
