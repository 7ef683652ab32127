package idem.cluster.protocol;

import java.util.List;
import java.util.Set;

/**
 * All that a node's disk knows of the control group.
 *
 * @param replicas those that can be read
 * @param mark was read after them
 * @param committed the mark's position, or a later one that the node has kept apart from its data
 * @param draws of all the leaders up to the mark, or none if they are not known
 * @param unused the replicas, held or not, that have promised nothing beyond the mark
 * @param progress the last mark of an earlier process, as noted apart from the data folder
 */
public record NodeReport(
        List<Held> replicas,
        CommitWatermark mark,
        LogPosition committed,
        Set<Long> draws,
        Set<String> unused,
        LogPosition progress) {
    public NodeReport(List<Held> replicas, CommitWatermark mark, LogPosition committed) {
        this(replicas, mark, committed, Set.of(), Set.of(), LogPosition.EMPTY);
    }

    /**
     * One of its replicas.
     *
     * @param elected whether it leads just now, even if it has yet to commit
     * @param remade whether it was lost, and made again empty
     * @param draws see {@link idem.cluster.consensus.Replica#draws}
     */
    public record Held(String id, VoterReport report, boolean elected, boolean remade, Set<Long> draws) {
        public Held(String id, VoterReport report, boolean elected, boolean remade) {
            this(id, report, elected, remade, Set.of());
        }
    }

    /** Says whether the two disks are sure to be of different histories. */
    public boolean hasPartedFrom(NodeReport other) {
        return lacks(other.mark.draw(), other.mark.log()) || other.lacks(mark.draw(), mark.log());
    }

    /** Says whether this disk's history was given up by a recovery of the other's, which had all of its own recoveries. */
    public boolean isSupersededBy(NodeReport other) {
        return mark.isSupersededBy(other.mark) && !other.lacks(mark.recovered().draw(), other.mark.log());
    }

    /** In one history, a log or a mark that has got as far as a committed position has every leader that came before that. */
    private boolean lacks(long draw, LogPosition committed) {
        return (!mark.log().isBefore(committed) && CommitWatermark.isLacking(draw, draws))
                || replicas.stream()
                        .anyMatch(replica -> !replica.report().log().isBefore(committed)
                                && CommitWatermark.isLacking(draw, replica.draws()));
    }
}
