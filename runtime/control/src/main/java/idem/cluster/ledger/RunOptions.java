package idem.cluster.ledger;

import idem.verifier.stored.Tag;

/**
 * What a submitter says about a run, none of which can change its results.
 *
 * @param name what to call it, or empty to call it after its program
 * @param key which at most one of the cluster's runs has, or empty
 * @param priority the highest leaves the queue first
 */
public record RunOptions(
        @Tag(1) String name, @Tag(2) String key, @Tag(3) int priority) {
    public static final RunOptions NONE = new RunOptions("", "", 0);

    /** No run has the empty key. */
    public boolean hasKey(String other) {
        return !key.isEmpty() && key.equals(other);
    }
}
