package idem.cluster.ledger;

import idem.cluster.transport.RunSerial;
import idem.verifier.stored.Tag;

/**
 * What deleting a run depends on.
 *
 * @param hold why the run must not be deleted, or empty
 * @param holdChangedAtMs by the client's wall clock, but later than the change before. It only orders holds and releases in a recovery.
 */
public record Lifecycle(
        @Tag(1) RunSerial serial,
        @Tag(2) String hold,
        @Tag(3) long holdChangedAtMs) {
    public static final Lifecycle NONE = of(RunSerial.NONE);

    public static Lifecycle of(RunSerial serial) {
        return new Lifecycle(serial, "", 0);
    }

    public boolean isHeld() {
        return !hold.isEmpty();
    }

    /** Keeps the later of two holds or releases. */
    public Lifecycle merge(Lifecycle other) {
        Lifecycle later = other.holdChangedAtMs > holdChangedAtMs ? other : this;
        return new Lifecycle(serial.isKnown() ? serial : other.serial, later.hold, later.holdChangedAtMs);
    }
}
