package idem.cluster.protocol;

import idem.cluster.ledger.Ledger;

/**
 * How far a disk has been told that the control group has committed. It outlives the disk's seats, and never goes back.
 *
 * @param draw names the leader that wrote {@code version} of the ledger; see {@link Lineage}
 */
public record Mark(LogPosition log, long draw, long version) {
    public static final Mark NONE = new Mark(LogPosition.EMPTY, 0, 0);

    public static Mark of(LogPosition applied, Ledger ledger) {
        return new Mark(applied, ledger.roster().lineage().latestDraw(), ledger.version());
    }

    public boolean isIn(Ledger ledger) {
        return ledger.roster().lineage().includes(draw, version, ledger.version());
    }

    /** Both must be of one history. */
    public Mark max(Mark other) {
        Mark later = other.version > version ? other : this;
        return new Mark(LogPosition.max(log, other.log), later.draw, later.version);
    }
}
