package idem.cluster.membership;

import idem.cluster.ledger.NodeIdentity;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Roster;
import idem.cluster.overlay.Grid;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.store.Disk;
import idem.cluster.store.DiskDirectory;
import idem.cluster.store.ReplicationPolicy;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.engine.ports.ClusterScale;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes that a node or a client has heard of. It may be out of date. Reading it never blocks. */
public final class Directory implements DiskDirectory {
    private record Index(
            NavigableMap<Integer, NodeRecord> byDisk,
            Map<Integer, Address> byNode,
            Map<Address, List<Integer>> byAddress,
            List<Disk> live,
            List<Disk> known) {
        static final Index EMPTY = new Index(new TreeMap<>(), Map.of(), Map.of(), List.of(), List.of());
    }

    private final Function<Request.ForLeader, CompletableFuture<Reply>> askLeader;
    private volatile Index index = Index.EMPTY;
    private volatile @Nullable Address leader;
    private volatile List<Address> voters = List.of();
    private volatile ClusterScale scale = ClusterScale.SMALL;
    private List<Address> nextVoters = List.of();

    /** Is made when it is first wanted, since most changes to a large cluster come while nothing is being stored. */
    private volatile @Nullable ReplicationPolicy policy;

    public Directory(Function<Request.ForLeader, CompletableFuture<Reply>> askLeader) {
        this.askLeader = askLeader;
    }

    /** Takes in records, and the present and the next voters that came with them. */
    public synchronized void update(List<NodeRecord> records, List<Address> present, List<Address> next) {
        if (!present.equals(voters) || !next.equals(nextVoters)) {
            voters = present;
            nextVoters = next;
            policy = null;
        }
        update(records);
    }

    void setLeader(Address address) {
        leader = address;
    }

    @Override
    public boolean isBusyLeading(Disk disk) {
        return disk.address().equals(leader) && scale.isLarge();
    }

    @Override
    public boolean isSparedVoter(Disk disk) {
        return scale.isLarge() && voters.contains(disk.address().node());
    }

    void setScale(ClusterScale decided) {
        scale = decided;
    }

    /** Returns that of the latest view. */
    public ClusterScale scale() {
        return scale;
    }

    /** Takes in records, keeping whichever is newer for each disk. */
    public synchronized void update(List<NodeRecord> records) {
        if (records.isEmpty()) {
            return;
        }
        NavigableMap<Integer, NodeRecord> byDisk = new TreeMap<>(index.byDisk());
        records.forEach(node -> byDisk.merge(node.disk(), node, Directory::newer));
        reindex(byDisk);
    }

    /** Drops the records that a whole roster no longer has. */
    public synchronized void dropErased(List<NodeRecord> whole) {
        Set<Integer> listed = whole.stream().map(NodeRecord::disk).collect(Collectors.toSet());
        NavigableMap<Integer, NodeRecord> byDisk = new TreeMap<>(index.byDisk());
        if (!whole.isEmpty()
                && byDisk.keySet().removeIf(disk -> disk < whole.getLast().disk() && !listed.contains(disk))) {
            reindex(byDisk);
        }
    }

    private void reindex(NavigableMap<Integer, NodeRecord> byDisk) {
        List<NodeRecord> known = byDisk.values().stream()
                .filter(node -> !node.standing().isRetired())
                .toList();
        index = new Index(
                byDisk,
                known.stream().collect(Collectors.toMap(NodeRecord::node, NodeRecord::address)),
                known.stream()
                        .collect(Collectors.groupingBy(
                                NodeRecord::address, Collectors.mapping(NodeRecord::node, Collectors.toList()))),
                disksOf(known.stream().filter(NodeRecord::isLive)),
                disksOf(known.stream()));
        policy = null;
    }

    /** Says whether a node's number has gone to another process, as it may once the voters have been restored. */
    public boolean isAtOddsWith(List<NodeRecord> records) {
        Map<Integer, NodeIdentity> known = new HashMap<>();
        records().forEach(node -> known.put(node.node(), node.who()));
        return records.stream()
                .anyMatch(node -> !known.getOrDefault(node.node(), node.who()).equals(node.who()));
    }

    /** Forgets every disk, since a recovery has numbered them anew. */
    public synchronized void clear() {
        index = Index.EMPTY;
        policy = null;
    }

    /** Returns null if the node has not been heard of yet, or has been followed by another. */
    public @Nullable Address addressOf(int node) {
        return index.byNode().get(node);
    }

    /** Lays out the nodes that have been heard of. */
    public Grid grid(ClusterConfig config, List<Address> voters) {
        Index now = index;
        List<Address> live = now.live().stream().map(Disk::address).toList();
        int leastCores = now.byDisk().values().stream()
                .filter(node -> !node.standing().isRetired())
                .mapToInt(node -> node.who().cores())
                .min()
                .orElse(1);
        int nodes = (int) now.known().stream()
                .filter(disk -> !disk.address().isAttached())
                .count();
        return new Grid(GridPositions.of(now.byDisk().values()), live, voters, config.isLarge(nodes, leastCores));
    }

    /** Lists every disk that has been heard of, by its number. */
    public Collection<NodeRecord> records() {
        return Collections.unmodifiableCollection(index.byDisk().values());
    }

    /** Returns this record, or the one for its disk that has followed it. */
    NodeRecord latest(NodeRecord node) {
        return newer(node, index.byDisk().getOrDefault(node.disk(), node));
    }

    public List<Integer> nodesAt(Address address) {
        return index.byAddress().getOrDefault(address, List.of());
    }

    public synchronized List<Address> voters() {
        return voters;
    }

    @Override
    public List<Disk> live() {
        return index.live();
    }

    @Override
    public List<Disk> known() {
        return index.known();
    }

    @Override
    public boolean isRetired(int disk) {
        // Records come in order, so one that is missing before another has been erased.
        Map.Entry<Integer, NodeRecord> next = index.byDisk().ceilingEntry(disk);
        return next != null
                && (next.getKey() != disk || next.getValue().standing().isRetired());
    }

    @Override
    public int coresOf(int disk) {
        NodeRecord node = index.byDisk().get(disk);
        return node == null ? 1 : node.who().cores();
    }

    @Override
    public int nodeOf(int disk) {
        NodeRecord node = index.byDisk().get(disk);
        return node == null ? -1 : node.node();
    }

    @Override
    public boolean isDraining(int disk) {
        NodeRecord node = index.byDisk().get(disk);
        return node != null && node.draining();
    }

    @Override
    public ReplicationPolicy policy() {
        ReplicationPolicy known = policy;
        return known != null ? known : makePolicy();
    }

    @Override
    public CompletableFuture<List<Integer>> holdersOf(String sha256) {
        return askLeader.apply(new Request.Locate(sha256)).thenApply(reply -> {
            if (reply instanceof Reply.Located located) {
                return located.holders();
            }
            throw new UncheckedIOException(new IOException("no leader said where blob " + sha256 + " is"));
        });
    }

    private synchronized ReplicationPolicy makePolicy() {
        ReplicationPolicy made = Roster.policyOf(records(), voters, nextVoters, 0);
        policy = made;
        return made;
    }

    private static NodeRecord newer(NodeRecord one, NodeRecord other) {
        return one.changedAt() >= other.changedAt() ? one : other;
    }

    /** The store keeps a copy, and compares it at every call. A copy of a list of this kind is the list itself. */
    private static List<Disk> disksOf(Stream<NodeRecord> nodes) {
        return nodes.map(NodeRecord::asDisk).collect(Collectors.toUnmodifiableList());
    }
}
