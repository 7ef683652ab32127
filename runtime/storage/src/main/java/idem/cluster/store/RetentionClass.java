package idem.cluster.store;

/** Where on a disk a copy is kept, which decides when it is deleted. */
public sealed interface RetentionClass {
    /** Kept until the leader finds that nothing names it. */
    record Durable() implements RetentionClass {}

    /** Kept until no committed checkpoint needs it, or its run ends. */
    record Checkpoint(long run, int epoch) implements RetentionClass {}
}
