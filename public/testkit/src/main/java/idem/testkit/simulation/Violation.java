package idem.testkit.simulation;

/** A way in which one schedule broke a promise. */
public record Violation(Promise promise, String detail) {
    /** What the simulator holds a run to. A program that breaks P4, the check, never gets this far. */
    public enum Promise {
        /** Results, receipt and report are the reference's. */
        P1,
        /** A result counts as saved only once it is durable, and is then never lost or changed. */
        P2,
        /** Each request takes effect exactly once, and in the order sent. */
        P3,
        /** A run stops with an error only when its state can't be recovered. */
        P5,
        /** No surviving shard rolls back. */
        LOCAL_RECOVERY,
        /** Once faults stop, the run ends. */
        PROGRESS
    }

    @Override
    public String toString() {
        return promise + ": " + detail;
    }
}
