package idem.cluster.ledger;

import java.util.Optional;

/** Decides whether the run that has a submission's key may stand for that submission. */
public final class Keys {
    private static final String REMEDY = "give this run a key of its own";

    private Keys() {}

    /** Says why it may not, if so. */
    public static Optional<String> objectionTo(Origin asked, RunRecord run) {
        return difference(asked, run)
                .map(how -> "the key " + asked.booking().key() + " belongs to run " + run.id() + ", which " + how);
    }

    private static Optional<String> difference(Origin asked, RunRecord run) {
        Origin known = run.origin();
        // The hashes below are only a client's word, so nobody is handed another's run as its own.
        if (!known.submitter().isEmpty()
                && !known.submitter().equals(asked.submitter())
                && !asked.checks().isTwin()) {
            return Optional.of(known.submitter() + " submitted; " + REMEDY);
        }
        Optional<String> lacking = lackingCheck(asked.checks(), known.checks());
        if (lacking.isPresent()) {
            return Optional.of("was submitted without " + lacking.get() + "; " + REMEDY);
        }
        if (!known.hasProgramOf(asked)) {
            return Optional.of(
                    known.digest().isKnown() || known.build().equals(asked.build())
                            ? "has another program; " + REMEDY
                            : "may have another program, since its build recorded too little to tell; take its results with `idem wait "
                                    + run.id() + "`, or " + REMEDY);
        }
        return known.inputs().sha256().equals(asked.inputs().sha256())
                ? Optional.empty()
                : Optional.of("has another input; " + REMEDY);
    }

    /** A twin repeats all that a spot check might. */
    private static Optional<String> lackingCheck(Checks asked, Checks known) {
        if (asked.confirm() && !known.confirm()) {
            return Optional.of("--confirm");
        }
        if (asked.audit() && !known.audit()) {
            return Optional.of("--audit");
        }
        return asked.spot() && !known.spot() && !known.confirm() ? Optional.of("spot checks") : Optional.empty();
    }
}
