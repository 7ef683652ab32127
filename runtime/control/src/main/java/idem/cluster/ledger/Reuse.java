package idem.cluster.ledger;

import idem.verifier.stored.Tag;
import java.util.List;

/**
 * What a run does with remembered tasks. A client asks, and the ledger {@linkplain Bases#grant decides}.
 *
 * @param base the identity of the run that it was asked to reuse, or empty
 * @param sources the identities of the runs whose tasks it may take: the base, and those that the base could take from
 * @param whyNot why it reuses nothing though it was asked to, or empty
 * @param recordsObjects whether it also keeps the fingerprints and tapes with which a later run can skip objects
 */
public record Reuse(
        @Tag(1) boolean remembers,
        @Tag(2) String base,
        @Tag(3) long baseNumber,
        @Tag(4) List<String> sources,
        @Tag(5) String whyNot,
        @Tag(6) boolean recordsObjects) {
    public static final Reuse NONE = asking(false, "");

    /** What a submission asks for unless it is told otherwise. */
    public static final Reuse TASKS_ONLY = new Reuse(true, "", 0, List.of(), "", false);

    /** Asks to keep all that a later run can reuse, or nothing. */
    public static Reuse asking(boolean remembers, String base) {
        return new Reuse(remembers, base, 0, List.of(), "", remembers);
    }

    Reuse granted(long number, List<String> runs) {
        return new Reuse(remembers, base, number, runs, "", recordsObjects);
    }

    public Reuse declined(String why) {
        return new Reuse(remembers, base, baseNumber, List.of(), why, recordsObjects);
    }

    public boolean isGranted() {
        return !sources.isEmpty();
    }
}
