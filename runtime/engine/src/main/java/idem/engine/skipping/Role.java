package idem.engine.skipping;

/** What becomes of a wired object in a smaller plan. All but the first are skipped. */
public enum Role {
    RUNS,

    /** It is not even started. Its history is the base's. */
    ABSENT,

    /** It publishes what it did in the base, from its tape of results. Its history is the base's. */
    REPUBLISHES,

    /** Its history has ids in it that have shifted. So that is folded again from its tape, which also has its results. */
    REFOLDS,

    /** Only in a {@link Probe}: an {@link Examiner} takes its place. */
    EXAMINES
}
