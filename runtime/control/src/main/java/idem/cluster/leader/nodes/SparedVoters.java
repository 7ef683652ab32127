package idem.cluster.leader.nodes;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Roster;
import idem.cluster.transport.Address;
import java.util.List;
import java.util.function.Predicate;

/** Says when the voters get no shards. In a large cluster they add little, and the leader needs its core. */
public final class SparedVoters {
    private SparedVoters() {}

    /**
     * Says whether they get none of a run that can use only some nodes. If only voters are in service, the run waits until others return or the
     * {@link ScaleKeeper} finds that the cluster has shrunk. But that would never come if the others are in service and merely of no use to
     * this run, as when only voters have its build.
     */
    public static boolean inRunOn(Predicate<NodeRecord> usable, Roster roster, List<Address> voters) {
        return roster.scale().isLarge()
                && (haveRelief(roster.disks().stream().filter(usable).toList(), voters)
                        || !haveRelief(roster.disks(), voters));
    }

    /** Says whether any of some nodes can take shards in the voters' place. */
    static boolean haveRelief(List<NodeRecord> nodes, List<Address> voters) {
        return nodes.stream()
                .anyMatch(node -> node.stays()
                        && node.computes()
                        && !voters.contains(node.address().node()));
    }
}
