package idem.cluster.ledger;

import idem.cluster.store.Disk;
import idem.cluster.transport.Address;
import idem.verifier.stored.Tag;
import java.util.Collection;
import java.util.Optional;

/**
 * A disk, and the latest process to have joined with it.
 *
 * @param node the number of that process, which no other ever has
 * @param former the number of the process before it, or its own if there was none
 * @param forfeits how many new replicas in a row it has taken and then lost, each at the cost of a leader's term
 * @param account is kept here because the node may stop, and the leader change, before the disk is removed
 * @param changedAt the ledger's version when this record was written, by which nodes are sent only what they lack
 * @param leaving whether it is draining only because the process was told to stop, so that the next one is not
 */
public record NodeRecord(
        @Tag(1) int disk,
        @Tag(2) int node,
        @Tag(3) int former,
        @Tag(4) NodeIdentity who,
        @Tag(5) NodeState standing,
        @Tag(6) boolean draining,
        @Tag(7) int forfeits,
        @Tag(8) DiskReconciliation account,
        @Tag(9) long changedAt,
        @Tag(10) boolean leaving) {
    public NodeRecord(
            int disk,
            int node,
            int former,
            NodeIdentity who,
            NodeState standing,
            boolean draining,
            int forfeits,
            DiskReconciliation account,
            long changedAt) {
        this(disk, node, former, who, standing, draining, forfeits, account, changedAt, false);
    }

    public Address address() {
        return who.address();
    }

    public boolean isLive() {
        return standing == NodeState.LIVE;
    }

    /** Says whether it is live, and nobody means to stop it. */
    public boolean stays() {
        return isLive() && !draining;
    }

    public boolean isServer() {
        return !who.worker();
    }

    /** Says whether it may be given shards. */
    public boolean computes() {
        return !who.delegates();
    }

    /** Picks its attached worker out of some {@code records}, if it has one that has joined. */
    public Optional<NodeRecord> workerAmong(Collection<NodeRecord> records) {
        if (computes() || standing.isRetired()) {
            return Optional.empty();
        }
        Address attached = address().attachedWorker();
        return records.stream()
                .filter(other -> other.address().equals(attached) && !other.standing.isRetired())
                .findAny();
    }

    /** A server that was only forgotten may still have a replica of an earlier time, so a recovery must know of it. */
    public boolean isAskedInRecovery() {
        return !standing.isRetired() || (standing == NodeState.FORGOTTEN && isServer());
    }

    /** Says whether the disk knew more than the ledger when it was replaced or forgotten, which takes no operator's word. */
    public boolean vanishedAhead() {
        return account == DiskReconciliation.AHEAD && standing.isRetired() && standing != NodeState.REMOVED;
    }

    /** A recovery that does without such a disk gives it up. */
    public boolean vanishedAheadSinceRecovery(LeaderHistory leaderHistory) {
        return vanishedAhead()
                && !leaderHistory.recovered().equals(LeaderHistory.Point.START)
                && changedAt > leaderHistory.recovered().version();
    }

    public Disk asDisk() {
        return new Disk(disk, who.address(), who.machine());
    }

    /** Returns it under the number of the process before it. */
    public NodeRecord asFormerProcess() {
        return new NodeRecord(disk, former, former, who, standing, draining, forfeits, account, changedAt, leaving);
    }

    public NodeRecord with(NodeState nextStanding, long version) {
        return new NodeRecord(disk, node, former, who, nextStanding, draining, forfeits, account, version, leaving);
    }

    NodeRecord withDrain(boolean nextDraining, boolean nextLeaving, long version) {
        return new NodeRecord(disk, node, former, who, standing, nextDraining, forfeits, account, version, nextLeaving);
    }

    NodeRecord withForfeits(int inARow, long version) {
        return new NodeRecord(disk, node, former, who, standing, draining, inARow, account, version, leaving);
    }

    NodeRecord with(DiskReconciliation next, long version) {
        return new NodeRecord(disk, node, former, who, standing, draining, forfeits, next, version, leaving);
    }

    @Override
    public String toString() {
        return "node " + node + " (" + who.address() + ", disk " + disk + ")";
    }
}
