package idem.cluster.protocol;

import idem.cluster.ledger.LeaderHistory;
import idem.cluster.ledger.Ledger;

/**
 * A state of the ledger from which a client has been answered. See journal/clients-remember.md.
 *
 * @param recoveredAtMs see {@link LeaderHistory#recoveredAtMs}
 * @param nonce names the leader that wrote {@code version}
 */
public record LedgerPosition(long recoveredAtMs, long nonce, long version) {
    public static LedgerPosition of(Ledger ledger) {
        return of(ledger.roster().leaderHistory(), ledger.version());
    }

    public static LedgerPosition of(LeaderHistory leaderHistory, long version) {
        return new LedgerPosition(leaderHistory.recoveredAtMs(), leaderHistory.latestNonce(), version);
    }

    public boolean isReachedBy(Ledger ledger) {
        return isReachedBy(ledger.roster().leaderHistory(), ledger.version());
    }

    /** Says whether a ledger has passed through this state, or has had a later recovery, which acknowledges whatever was lost. */
    public boolean isReachedBy(LeaderHistory leaderHistory, long latestVersion) {
        return leaderHistory.recoveredAtMs() > recoveredAtMs || leaderHistory.includes(nonce, version, latestVersion);
    }
}
