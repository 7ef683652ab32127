package idem.cluster.ledger;

import idem.cluster.transport.RunSerial;
import idem.verifier.stored.Tag;
import java.util.List;

/**
 * What deleting a run depends on.
 *
 * @param hold why the run must not be deleted, or empty. The {@link Holds} overrule it.
 * @param holdChangedAtMs is greater than at the change before, and only orders the records of a run. Version 0.2.0 took it from a clock.
 * @param mayHaveOtherSerial whether a leader that fell may have an uncommitted try at its submission in its log
 * @param shown the holds whose reasons {@code hold} gives. Version 0.2.0 named none.
 */
public record Lifecycle(
        @Tag(1) RunSerial serial,
        @Tag(2) String hold,
        @Tag(3) long holdChangedAtMs,
        @Tag(4) boolean mayHaveOtherSerial,
        @Tag(5) List<Holds.Hold> shown) {
    public static final Lifecycle NONE = of(RunSerial.NONE);

    public Lifecycle(RunSerial serial, String hold, long holdChangedAtMs, boolean mayHaveOtherSerial) {
        this(serial, hold, holdChangedAtMs, mayHaveOtherSerial, List.of());
    }

    public static Lifecycle of(RunSerial serial) {
        return new Lifecycle(serial, "", 0, false);
    }

    public boolean isHeld() {
        return !hold.isEmpty();
    }

    /** Says whether it has a hold of version 0.2.0. */
    public boolean hasUnnamedHold() {
        return isHeld() && shown.isEmpty();
    }

    /** Keeps the later of two holds or releases. */
    public Lifecycle merge(Lifecycle other) {
        Lifecycle later = other.holdChangedAtMs > holdChangedAtMs ? other : this;
        return new Lifecycle(
                serial.isKnown() ? serial : other.serial,
                later.hold,
                later.holdChangedAtMs,
                mayHaveOtherSerial || other.mayHaveOtherSerial,
                later.shown);
    }

    public Lifecycle withSerialInDoubt(boolean inDoubt) {
        return new Lifecycle(serial, hold, holdChangedAtMs, mayHaveOtherSerial || inDoubt, shown);
    }
}
