package idem.cluster.ledger;

import idem.cluster.store.ReplicationPolicy;
import idem.cluster.store.Site;
import idem.cluster.transport.Address;
import idem.engine.ports.ClusterScale;
import idem.verifier.stored.Tag;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Every disk that has ever joined, in the order of their numbers, but for forgotten workers whose records have been erased.
 *
 * @param history the life of the first process to join. It tells this cluster from one founded again at its addresses.
 * @param lives how many processes have joined, which is the next one's number
 * @param missed where nodes were that did not answer a recovery, and may yet return in an earlier generation
 * @param erasedAt the ledger's version when records were last erased, or 0
 * @param restored whether the ledger has gone back to a backup, and no recovery has ended since
 * @param scale as a leader last decided it
 */
public record Roster(
        @Tag(1) long history,
        @Tag(2) LeaderHistory leaderHistory,
        @Tag(3) int lives,
        @Tag(4) List<NodeRecord> disks,
        @Tag(5) List<Address> missed,
        @Tag(6) long erasedAt,
        @Tag(7) boolean restored,
        @Tag(8) ClusterScale scale) {
    /** Every node is sent the whole roster after an erasure, so records are erased many at a time. */
    private static final int ERASED_AT_ONCE = 64;

    static final Roster EMPTY =
            new Roster(0, LeaderHistory.EMPTY, 0, List.of(), List.of(), 0, false, ClusterScale.SMALL);

    public Roster {
        scale = Objects.requireNonNullElse(scale, ClusterScale.SMALL);
    }

    public Optional<NodeRecord> disk(int number) {
        // A record is at the place of its number, or before it.
        for (int place = Math.min(number, disks.size() - 1); place >= 0; place--) {
            if (disks.get(place).disk() == number) {
                return Optional.of(disks.get(place));
            }
        }
        return Optional.empty();
    }

    public Optional<NodeRecord> withFolder(String folder) {
        return disks.stream().filter(disk -> disk.who().folder().equals(folder)).findAny();
    }

    /** Returns the record of whoever joined last at an address, unless it has been retired. */
    public Optional<NodeRecord> at(Address address) {
        return disks.stream()
                .filter(disk ->
                        disk.address().equals(address) && !disk.standing().isRetired())
                .findAny();
    }

    /** As {@link #at}, or else the latest there to have been forgotten, which may yet return. This is whom an operator means. */
    public Optional<NodeRecord> atOrForgotten(Address address) {
        return at(address)
                .or(() -> disks.stream()
                        .filter(disk -> disk.address().equals(address) && disk.standing() == NodeState.FORGOTTEN)
                        .max(Comparator.comparingInt(NodeRecord::node)));
    }

    /** Says whether a disk returns to an address where another had taken its place, and where the operator has since removed the node. */
    public boolean returnsToRemovedNode(NodeIdentity who) {
        return withFolder(who.folder())
                        .filter(old -> old.standing() == NodeState.REPLACED
                                && old.address().equals(who.address())
                                && !old.vanishedAhead())
                        .isPresent()
                && disks.stream()
                        .filter(disk -> disk.address().equals(who.address()))
                        .max(Comparator.comparingInt(NodeRecord::node))
                        .filter(latest -> latest.standing() == NodeState.REMOVED)
                        .isPresent();
    }

    /** As {@link #at}, but passes over a worker, which may have been given the address of a voter that is gone. */
    public Optional<NodeRecord> serverAt(Address address) {
        return at(address).filter(NodeRecord::isServer);
    }

    /** Says whether a record is that of an attached worker whose server still relies on it. */
    public boolean isAttached(NodeRecord node) {
        return node.address().isAttached()
                && at(node.address().node())
                        .filter(server -> !server.computes())
                        .isPresent();
    }

    /** Counts the nodes that are not retired. */
    public int members() {
        return (int) disks.stream().filter(disk -> !disk.standing().isRetired()).count();
    }

    /** Returns where copies go in a cluster of these nodes. See {@link ReplicationPolicy} for the next voters and the machines that are awaited. */
    public static ReplicationPolicy policyOf(
            Collection<NodeRecord> nodes, List<Address> voters, List<Address> nextVoters, int awaitedMachines) {
        List<Site> sites = nodes.stream()
                .filter(node -> !node.standing().isRetired())
                .map(node -> new Site(
                        node.asDisk(),
                        node.isLive(),
                        node.draining(),
                        node.isServer() && voters.contains(node.address()),
                        node.isServer(),
                        node.who().zone()))
                .toList();
        Set<Address> unknown = new HashSet<>(voters);
        sites.stream()
                .filter(Site::server)
                .forEach(site -> unknown.remove(site.disk().address()));
        return new ReplicationPolicy(sites, unknown.size(), awaitedMachines, nextVoters);
    }

    /** Says, for the address of each of some nodes, whether a server or a worker is there. It says nothing of a server that has left. */
    public static Map<Address, Boolean> mayVoteAmong(Collection<NodeRecord> nodes) {
        return nodes.stream()
                .filter(node -> !node.isServer() || node.isAskedInRecovery())
                .collect(Collectors.toMap(NodeRecord::address, NodeRecord::isServer, Boolean::logicalOr));
    }

    /** Does as {@link #mayVoteAmong}. A node that knows of another history may be a voter of that. */
    public Map<Address, Boolean> mayVote() {
        Map<Address, Boolean> all = new HashMap<>(mayVoteAmong(disks));
        Optional.ofNullable(leaderHistory.forkedAt()).ifPresent(address -> all.putIfAbsent(address, true));
        return all;
    }

    public List<NodeRecord> changedSince(long version) {
        return disks.stream().filter(disk -> disk.changedAt() > version).toList();
    }

    Roster join(NodeIdentity who, long version) {
        NodeRecord old = withFolder(who.folder()).orElse(null);
        if (old != null
                && (old.standing() == NodeState.REMOVED
                        || (old.isLive() && old.who().equals(who)))) {
            return this;
        }
        Roster cleared = change(
                disk -> disk.address().equals(who.address()) && !disk.standing().isRetired(),
                disk -> disk.with(NodeState.REPLACED, version));
        List<NodeRecord> next = new ArrayList<>(cleared.disks);
        if (old == null) {
            next.add(new NodeRecord(
                    disks.isEmpty() ? 0 : disks.getLast().disk() + 1,
                    lives,
                    lives,
                    who,
                    NodeState.LIVE,
                    false,
                    0,
                    DiskReconciliation.OPEN,
                    version));
        } else {
            next.set(
                    disks.indexOf(old),
                    new NodeRecord(
                            old.disk(),
                            lives,
                            old.node(),
                            who,
                            NodeState.LIVE,
                            old.draining() && !old.leaving(),
                            old.forfeits(),
                            old.account() == DiskReconciliation.AHEAD
                                    ? DiskReconciliation.AHEAD
                                    : DiskReconciliation.OPEN,
                            version));
        }
        return new Roster(
                        lives == 0 ? who.life() : history,
                        leaderHistory,
                        lives + 1,
                        next,
                        missed,
                        erasedAt,
                        restored,
                        scale)
                .alignWorkerAt(who.address(), version);
    }

    Roster joinAhead(NodeIdentity who, long version) {
        return join(who, version)
                .change(disk -> disk.who().equals(who), disk -> disk.with(DiskReconciliation.AHEAD, version));
    }

    Roster with(LeaderHistory next) {
        return new Roster(history, next, lives, disks, missed, erasedAt, restored, scale);
    }

    public Roster withDisks(List<NodeRecord> next) {
        return new Roster(history, leaderHistory, lives, next, missed, erasedAt, restored, scale);
    }

    Roster withRestored(boolean now) {
        return new Roster(history, leaderHistory, lives, disks, missed, erasedAt, now, scale);
    }

    Roster with(ClusterScale next) {
        return new Roster(history, leaderHistory, lives, disks, missed, erasedAt, restored, next);
    }

    Roster missing(List<Address> nodes) {
        return new Roster(
                history,
                leaderHistory,
                lives,
                disks,
                Stream.concat(missed.stream(), nodes.stream()).distinct().toList(),
                erasedAt,
                restored,
                scale);
    }

    Roster move(List<Integer> nodes, NodeState from, NodeState to, long version) {
        Set<Integer> moving = Set.copyOf(nodes);
        return change(disk -> moving.contains(disk.node()) && disk.standing() == from, disk -> disk.with(to, version));
    }

    /**
     * Also erases the workers that were forgotten before, once they are many. The last record stays, since it gives the next number. So does
     * that of a worker which knew of a forgotten run, since only that record keeps the run's key from starting another.
     */
    Roster forget(Entry.Forget gone, long version) {
        List<NodeRecord> kept = disks.stream()
                .filter(disk -> disk.isServer()
                        || !disk.standing().isRetired()
                        || disk.standing() == NodeState.REMOVED
                        || (gone.keepsAhead() && disk.vanishedAheadSinceRecovery(leaderHistory))
                        || disk.equals(disks.getLast()))
                .toList();
        Roster rest = disks.size() - kept.size() < ERASED_AT_ONCE
                ? this
                : new Roster(history, leaderHistory, lives, kept, missed, version, restored, scale);
        return rest.move(gone.nodes(), NodeState.SUSPECTED, NodeState.FORGOTTEN, version);
    }

    Roster drain(Entry.Drain drain, long version) {
        Address address = disk(drain.disk()).map(NodeRecord::address).orElse(null);
        Roster drained = change(
                disk -> disk.disk() == drain.disk()
                        || (drain.earlierDisks()
                                && disk.address().equals(address)
                                && disk.standing() != NodeState.REMOVED),
                disk -> disk.withDrain(drain.draining(), false, version));
        return address == null ? drained : drained.alignWorkerAt(address, version);
    }

    /** An attached worker drains while an operator drains its server. When it is told to stop, it says so itself. */
    private Roster alignWorkerAt(Address address, long version) {
        NodeRecord server = at(address.node()).orElse(null);
        NodeRecord worker = server == null ? null : server.workerAmong(disks).orElse(null);
        if (server == null || worker == null) {
            return this;
        }
        boolean draining = server.draining() && !server.leaving();
        return worker.leaving() || worker.draining() == draining
                ? this
                : change(worker::equals, disk -> disk.withDrain(draining, false, version));
    }

    Roster leave(int node, long version) {
        return change(disk -> disk.node() == node && !disk.draining(), disk -> disk.withDrain(true, true, version));
    }

    Roster remove(int number, long version) {
        return change(disk -> disk.disk() == number, disk -> disk.with(NodeState.REMOVED, version));
    }

    Roster forfeit(int number, int inARow, long version) {
        return change(disk -> disk.disk() == number, disk -> disk.withForfeits(inARow, version));
    }

    Roster account(int node, DiskReconciliation account, long version) {
        return change(disk -> disk.node() == node, disk -> disk.with(account, version));
    }

    /** The ledger may have been restored from before a settled disk saved more. */
    Roster recover(long version, long atMs) {
        return with(leaderHistory.recover(version, atMs))
                .withRestored(false)
                .change(
                        disk -> disk.account() == DiskReconciliation.RECONCILED,
                        disk -> disk.with(DiskReconciliation.OPEN, version));
    }

    private Roster change(Predicate<NodeRecord> which, UnaryOperator<NodeRecord> how) {
        return withDisks(disks.stream()
                .map(disk -> which.test(disk) ? how.apply(disk) : disk)
                .toList());
    }

    /** Names the machine of a node's process, for an operator who is to look into it. */
    public String describeMachine(int node) {
        return disks().stream()
                .filter(record -> record.node() == node || record.former() == node)
                .map(record -> "machine " + record.who().machine() + " (" + record.address() + ")")
                .findAny()
                .orElse("a node that has gone");
    }
}
