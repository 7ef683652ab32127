package idem.cluster.ledger;

import idem.verifier.stored.Tag;
import java.util.Objects;

/**
 * What a submitter says about a run, none of which can change its results.
 *
 * @param name what to call it, or empty to call it after its program
 * @param key which at most one of the cluster's runs has, or empty
 * @param priority the highest leaves the queue first, and takes cores and memory from the others
 */
public record RunOptions(
        @Tag(1) String name,
        @Tag(2) String key,
        @Tag(3) int priority,
        @Tag(60) Checks checks,
        @Tag(61) Reuse reuse,
        @Tag(62) InputNotes notes) {
    public static final RunOptions NONE = new RunOptions("", "", 0);

    public RunOptions {
        checks = Objects.requireNonNullElse(checks, Checks.NONE);
        reuse = Objects.requireNonNullElse(reuse, Reuse.NONE);
        notes = Objects.requireNonNullElse(notes, InputNotes.NONE);
    }

    public RunOptions(String name, String key, int priority) {
        this(name, key, priority, Checks.NONE, Reuse.NONE, InputNotes.NONE);
    }

    public RunOptions with(Checks other) {
        return new RunOptions(name, key, priority, other, reuse, notes);
    }

    public RunOptions with(Reuse other) {
        return new RunOptions(name, key, priority, checks, other, notes);
    }

    public RunOptions with(InputNotes other) {
        return new RunOptions(name, key, priority, checks, reuse, other);
    }

    /** No run has the empty key. */
    public boolean hasKey(String other) {
        return !key.isEmpty() && key.equals(other);
    }
}
