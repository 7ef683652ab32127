package idem.bench.history;

import idem.engine.run.Phase;
import idem.verifier.outcome.Outcome;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Something that a client saw, or that was done to the cluster. */
public sealed interface Event {
    /** A result as the cluster names it. */
    record Named(String name, String sha256) {}

    /** The cluster confirmed the submission. */
    record Accepted(long run) implements Event {}

    /** A program that the check must refuse was submitted, and {@code idem submit} ended with this code. */
    record OfferedRacy(int exitCode) implements Event {}

    /** The client that follows the run was told of its next saved result. */
    record Saved(Named result) implements Event {}

    /** A client asked for the run's phase and then for all its results, and had started to at {@code askedNs}. */
    record Listed(long askedNs, Phase phase, List<Named> results) implements Event {}

    /** A client read a saved result back, and its bytes had this hash. */
    record Read(Named result) implements Event {}

    /** A client gave up on a request. While there are faults, that breaks no promise. */
    record Unanswered(String why) implements Event {}

    record Struck(String fault) implements Event {}

    record Healed(String fault) implements Event {}

    /**
     * The run stopped.
     *
     * @param outcome set if it finished
     */
    record Ended(Phase phase, String error, @Nullable Outcome outcome) implements Event {}

    /** {@code idem submit} ended, and left these files in its folder. */
    record Delivered(int exitCode, Map<String, byte[]> files) implements Event {}

    /**
     * With every fault undone, a new client read back whatever it could.
     *
     * @param runs the ids of the runs that have appeared since just before the submission
     */
    record Audited(List<Long> runs, Map<String, byte[]> results) implements Event {}
}
