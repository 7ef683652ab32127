package idem.cluster.store;

/** Where on a disk a copy is kept, which decides when it is deleted. */
public sealed interface Shelf {
    /** Kept until the leader finds that nothing names it. */
    record Lasting() implements Shelf {}

    /** Kept until no committed checkpoint needs it, or its run ends. */
    record Checkpoint(long run, int epoch) implements Shelf {}
}
