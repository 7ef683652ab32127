package idem.cluster.ledger;

import idem.verifier.stored.Tag;

/**
 * How a run is guarded against a wrong bit from a processor or a compiler.
 *
 * @param confirm whether it saves only what a twin has computed too
 * @param twinOf the identity of the run that this one only confirms, or empty
 * @param spot whether samples of it are replayed
 */
public record Checks(
        @Tag(1) boolean confirm,
        @Tag(2) String twinOf,
        @Tag(3) boolean spot) {
    public static final Checks NONE = new Checks(false, "", false);
    public static final Checks SPOT = new Checks(false, "", true);
    public static final Checks CONFIRM = new Checks(true, "", false);

    public static Checks ofTwin(String identity) {
        return new Checks(false, identity, false);
    }

    public boolean isTwin() {
        return !twinOf.isEmpty();
    }
}
