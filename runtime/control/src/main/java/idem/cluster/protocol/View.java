package idem.cluster.protocol;

import idem.cluster.ledger.LeaderHistory;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.transport.Address;
import idem.cluster.transport.RunSerial;
import idem.engine.ports.BlobRef;
import idem.engine.ports.ClusterScale;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What every node must know, or the part of it that some node lacks.
 *
 * @param since the ledger's version that {@code changed} builds on, which is 0 in a whole view
 * @param changed the records that are newer than that, or all if some have been erased since
 * @param erasedAt see {@link idem.cluster.ledger.Roster#erasedAt}
 * @param nextVoters who votes after the change that the leader is preparing or making, if any
 * @param plans the plan of each run that is to have hosts
 * @param identities of those runs, and of the queued ones whose checkpoints must be kept
 * @param serials of the same runs
 * @param tags of the runs that are to have hosts; see {@link idem.cluster.transport.RunTag}
 * @param builds the {@link idem.cluster.ledger.Origin#buildId} of each of those
 * @param caches of those of them that remember or reuse tasks
 * @param shares of those of them that are not twins
 * @param lastRun the highest number that a run has had
 * @param applied a position in the log that has been committed
 * @param leaderHistory the latest of the leaders that wrote the ledger
 */
public record View(
        Stamp stamp,
        long since,
        List<NodeRecord> changed,
        long erasedAt,
        List<Address> voters,
        List<Address> nextVoters,
        ClusterScale scale,
        Map<Long, BlobRef> plans,
        Map<Long, String> identities,
        Map<Long, RunSerial> serials,
        Map<Long, Long> tags,
        Map<Long, String> builds,
        Map<Long, CacheUse> caches,
        Map<Long, RunShare> shares,
        long lastRun,
        LogPosition applied,
        LeaderHistory leaderHistory) {
    /**
     * Names a view.
     *
     * @param history see {@link idem.cluster.ledger.Roster#history}
     * @param issuedNs by the leader's clock, which orders the views of one term
     * @param version of the ledger that it shows
     */
    public record Stamp(long history, Leader leader, long issuedNs, long version) {
        /** Views of different histories have no order. */
        public boolean isAfter(Stamp other) {
            long terms = leader.term() - other.leader.term();
            return history == other.history
                    && version >= other.version
                    && (terms != 0 ? terms > 0 : issuedNs - other.issuedNs > 0);
        }
    }

    public Leader leader() {
        return stamp.leader();
    }

    public RunShare shareOf(long run) {
        return shares.getOrDefault(run, RunShare.ALL);
    }

    public CommitWatermark watermark() {
        return new CommitWatermark(
                applied,
                leaderHistory.latestNonce(),
                stamp.version(),
                leaderHistory.recovered(),
                leaderHistory.recoveredAtMs());
    }

    /** Says whether this view's history is sure to have passed through a watermark. */
    public boolean includes(CommitWatermark watermark) {
        return leaderHistory.includes(watermark.nonce(), watermark.version(), stamp.version());
    }

    /** Returns this view for a node that is at {@code version}, given records that include all that it lacks. */
    public View after(long version, Collection<NodeRecord> records) {
        List<NodeRecord> news = records.stream()
                .filter(node -> node.changedAt() > version || erasedAt > version)
                .toList();
        return with(version, news);
    }

    /** Returns the whole view, given the records of one that is at {@link #since}. */
    public View completedBy(Collection<NodeRecord> earlier) {
        SortedMap<Integer, NodeRecord> byDisk = new TreeMap<>();
        if (since > 0 && erasedAt <= since) {
            earlier.forEach(node -> byDisk.put(node.disk(), node));
        }
        changed.forEach(node -> byDisk.put(node.disk(), node));
        return with(0, List.copyOf(byDisk.values()));
    }

    private View with(long version, List<NodeRecord> news) {
        return new View(
                stamp,
                version,
                news,
                erasedAt,
                voters,
                nextVoters,
                scale,
                plans,
                identities,
                serials,
                tags,
                builds,
                caches,
                shares,
                lastRun,
                applied,
                leaderHistory);
    }
}
