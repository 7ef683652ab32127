package idem.cluster.ledger;

import idem.engine.plan.Fingerprinting;
import idem.engine.plan.Submission;
import idem.engine.skipping.Taping;
import idem.verifier.program.CheckedProgram;
import idem.verifier.stored.Tag;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * What a run does with remembered tasks and objects. A client asks, and the ledger {@linkplain Bases#grant decides}.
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

    /** Asks to keep all that a later run can reuse, or nothing. */
    public static Reuse asking(boolean remembers, String base) {
        return new Reuse(remembers, base, 0, List.of(), "", remembers);
    }

    /** Begins to make what a run needs to skip objects and to record them, if it is to. The result adds that to its submission. */
    public UnaryOperator<Submission> preparation(CheckedProgram program) {
        return recordsObjects ? Fingerprinting.begin(program, Taping.POOLED_BYTES) : UnaryOperator.identity();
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
