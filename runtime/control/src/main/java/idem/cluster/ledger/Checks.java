package idem.cluster.ledger;

import idem.verifier.stored.Tag;

/**
 * How a run is guarded against a wrong bit from a processor or a compiler.
 *
 * @param confirm whether it saves only what a twin has computed too
 * @param twinOf the identity of the run that this one only confirms, or empty
 * @param spot whether samples of it are replayed
 * @param audit whether it keeps a tape of each wired object
 */
public record Checks(
        @Tag(1) boolean confirm,
        @Tag(2) String twinOf,
        @Tag(3) boolean spot,
        @Tag(4) boolean audit) {
    public static final Checks NONE = new Checks(false, "", false, false);
    public static final Checks SPOT = new Checks(false, "", true, false);
    public static final Checks CONFIRM = new Checks(true, "", false, false);

    /** Returns those of the twin of the run that has these, and this identity. */
    public Checks ofTwin(String identity) {
        return new Checks(false, identity, false, audit);
    }

    public Checks withAudit(boolean wanted) {
        return new Checks(confirm, twinOf, spot, wanted);
    }

    public boolean isTwin() {
        return !twinOf.isEmpty();
    }
}
