package idem.cluster.protocol;

import idem.cluster.ledger.LeaderHistory;
import idem.cluster.ledger.Ledger;
import idem.verifier.stored.Tag;
import java.util.Set;

/**
 * How far a disk has been told that the control group has committed. It outlives the disk's replicas, and never goes back.
 *
 * @param nonce names the leader that wrote {@code version} of the ledger; see {@link LeaderHistory}
 * @param recovered where the latest recovery before that version ended
 * @param recoveredAtMs that recovery's {@link LeaderHistory#recoveredAtMs}, or 0 if it is not known
 */
public record CommitWatermark(
        @Tag(1) LogPosition log,
        @Tag(2) long nonce,
        @Tag(3) long version,
        @Tag(4) LeaderHistory.Point recovered,
        @Tag(5) long recoveredAtMs) {
    public static final CommitWatermark NONE = new CommitWatermark(LogPosition.EMPTY, 0, 0, LeaderHistory.Point.START);

    public CommitWatermark(LogPosition log, long nonce, long version, LeaderHistory.Point recovered) {
        this(log, nonce, version, recovered, 0);
    }

    public static CommitWatermark of(LogPosition applied, Ledger ledger) {
        LeaderHistory leaderHistory = ledger.roster().leaderHistory();
        return new CommitWatermark(
                applied,
                leaderHistory.latestNonce(),
                ledger.version(),
                leaderHistory.recovered(),
                leaderHistory.recoveredAtMs());
    }

    /** Says whether a history is known to lack a leader, given the nonces of all its leaders, or none if they are not known. */
    public static boolean isLacking(long nonce, Set<Long> nonces) {
        return nonce != 0 && !nonces.isEmpty() && !nonces.contains(nonce);
    }

    public boolean isIn(Ledger ledger) {
        return ledger.roster().leaderHistory().includes(nonce, version, ledger.version());
    }

    /**
     * Says, of a watermark that a ledger lacks, whether that ledger is sure to have been recovered since their histories parted.
     *
     * @param nonces of all the leaders up to this watermark, or none if they are not known
     */
    public boolean isSupersededBy(Ledger ledger, Set<Long> nonces) {
        LeaderHistory leaderHistory = ledger.roster().leaderHistory();
        LeaderHistory.Point latest = leaderHistory.recovered();
        // Had they shared that recovery, this watermark's would be the same, or a later one that the ledger lacks.
        // Within one history the times of recoveries rise as their versions do, whatever the clocks say.
        return !recovered.equals(latest)
                && (recovered.version() <= latest.version()
                        || (recoveredAtMs != 0 && recoveredAtMs < leaderHistory.recoveredAtMs())
                        || isLacking(latest.nonce(), nonces)
                        || leaderHistory.wasRecoveredAfterPartingFrom(recovered));
    }

    /** Says whether this watermark has gone past the end of another's latest recovery, and knows nothing of it. */
    public boolean isSupersededBy(CommitWatermark other) {
        return recovered.version() < other.recovered.version()
                && (version >= other.recovered.version() || log.term() > other.log.term());
    }

    /** Both must be of one history. */
    public CommitWatermark max(CommitWatermark other) {
        CommitWatermark later = other.version > version ? other : this;
        return new CommitWatermark(
                LogPosition.max(log, other.log), later.nonce, later.version, later.recovered, later.recoveredAtMs);
    }
}
