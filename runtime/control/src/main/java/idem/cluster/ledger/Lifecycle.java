package idem.cluster.ledger;

import idem.cluster.transport.RunSerial;
import idem.verifier.stored.Tag;

/**
 * What deleting a run depends on.
 *
 * @param hold why the run must not be deleted, or empty. The {@link Holds} overrule it.
 * @param holdChangedAtMs is greater than at the change before, and only orders the records of a run. Version 0.2.0 took it from a clock.
 * @param mayHaveOtherSerial whether a leader that fell may have an uncommitted try at its submission in its log
 */
public record Lifecycle(
        @Tag(1) RunSerial serial,
        @Tag(2) String hold,
        @Tag(3) long holdChangedAtMs,
        @Tag(4) boolean mayHaveOtherSerial) {
    public static final Lifecycle NONE = of(RunSerial.NONE);

    public static Lifecycle of(RunSerial serial) {
        return new Lifecycle(serial, "", 0, false);
    }

    public boolean isHeld() {
        return !hold.isEmpty();
    }

    /** Keeps the later of two holds or releases. */
    public Lifecycle merge(Lifecycle other) {
        Lifecycle later = other.holdChangedAtMs > holdChangedAtMs ? other : this;
        return new Lifecycle(
                serial.isKnown() ? serial : other.serial,
                later.hold,
                later.holdChangedAtMs,
                mayHaveOtherSerial || other.mayHaveOtherSerial);
    }

    public Lifecycle withSerialInDoubt(boolean inDoubt) {
        return new Lifecycle(serial, hold, holdChangedAtMs, mayHaveOtherSerial || inDoubt);
    }
}
