package idem.cluster.protocol;

import idem.cluster.ledger.LeaderHistory;
import idem.cluster.ledger.Ledger;

/**
 * A state of the ledger from which a client has been answered. See journal/clients-remember.md.
 *
 * @param recoveredAtMs see {@link LeaderHistory#recoveredAtMs}
 * @param draw names the leader that wrote {@code version}
 */
public record LedgerPosition(long recoveredAtMs, long draw, long version) {
    public static LedgerPosition of(Ledger ledger) {
        return of(ledger.roster().lineage(), ledger.version());
    }

    public static LedgerPosition of(LeaderHistory lineage, long version) {
        return new LedgerPosition(lineage.recoveredAtMs(), lineage.latestDraw(), version);
    }

    public boolean isReachedBy(Ledger ledger) {
        return isReachedBy(ledger.roster().lineage(), ledger.version());
    }

    /** Says whether a ledger has passed through this state, or has had a later recovery, which acknowledges whatever was lost. */
    public boolean isReachedBy(LeaderHistory lineage, long latestVersion) {
        return lineage.recoveredAtMs() > recoveredAtMs || lineage.includes(draw, version, latestVersion);
    }
}
