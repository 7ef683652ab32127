package idem.audit.record;

/** What the audit holds the cluster to. docs/promises.md gives the full wording. */
public enum Promise {
    /** P1: results, and the report at the end, are the reference's. */
    SAME_BYTES,
    /** P2: a saved result is never lost or changed, and no later read misses it. */
    SAVED_STAYS,
    /** P3: each request, and each submission, takes effect once and in its turn. */
    EXACTLY_ONCE,
    /** P5: a run fails only if its state was destroyed. */
    FAILS_ONLY_IF_LOST,
    /** Faults cost only time: once they end, the cluster heals and every run ends. */
    CARRIES_ON,
    /** A run that has stopped stays as it is, and one that is cancelled stops. */
    STOPPED_STAYS,
    /** Every result is saved with its critical path, and the path accounts for all of the time. */
    TRACED,
    /** Nobody is answered without the cluster's credentials. */
    STRANGERS_KEPT_OUT
}
