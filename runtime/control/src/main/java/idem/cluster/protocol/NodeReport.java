package idem.cluster.protocol;

import java.util.List;
import java.util.Set;

/**
 * All that a node's disk knows of the control group.
 *
 * @param replicas those that can be read
 * @param watermark was read after them
 * @param committed the watermark's position, or a later one that the node has kept apart from its data
 * @param nonces of all the leaders up to the watermark, or none if they are not known
 * @param unused the replicas, held or not, that have promised nothing beyond the watermark
 * @param progress the last watermark of an earlier process, as noted apart from the data folder
 * @param hadLeaderLately whether this process has heard from another leader, or led a majority, within less time than any recovery takes
 */
public record NodeReport(
        List<Held> replicas,
        CommitWatermark watermark,
        LogPosition committed,
        Set<Long> nonces,
        Set<String> unused,
        LogPosition progress,
        boolean hadLeaderLately) {
    public NodeReport(List<Held> replicas, CommitWatermark watermark, LogPosition committed) {
        this(replicas, watermark, committed, Set.of(), Set.of(), LogPosition.EMPTY, false);
    }

    /**
     * One of its replicas.
     *
     * @param elected whether it leads just now, even if it has yet to commit
     * @param remade whether it was lost, and made again empty
     * @param nonces see {@link idem.cluster.consensus.Replica#nonces}
     */
    public record Held(String id, VoterReport report, boolean elected, boolean remade, Set<Long> nonces) {
        public Held(String id, VoterReport report, boolean elected, boolean remade) {
            this(id, report, elected, remade, Set.of());
        }
    }

    /** Says whether the two disks are sure to be of different histories. */
    public boolean hasPartedFrom(NodeReport other) {
        return lacks(other.watermark.nonce(), other.watermark.log()) || other.lacks(watermark.nonce(), watermark.log());
    }

    /** Says whether this disk's history was given up by a recovery of the other's, which had all of its own recoveries. */
    public boolean isSupersededBy(NodeReport other) {
        return watermark.isSupersededBy(other.watermark)
                && !other.lacks(watermark.recovered().nonce(), other.watermark.log());
    }

    /** In one history, a log or a watermark that has got as far as a committed position has every leader that came before that. */
    private boolean lacks(long nonce, LogPosition committed) {
        return (!watermark.log().isBefore(committed) && CommitWatermark.isLacking(nonce, nonces))
                || replicas.stream()
                        .anyMatch(replica -> !replica.report().log().isBefore(committed)
                                && CommitWatermark.isLacking(nonce, replica.nonces()));
    }
}
