package idem.cluster.leader.nodes;

import idem.cluster.leader.Term;
import idem.cluster.leader.copies.CurrentPolicy;
import idem.cluster.leader.copies.ReplicationCheck;
import idem.cluster.leader.voters.RecoveryHandler;
import idem.cluster.ledger.DiskReconciliation;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.LeaderHistory;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NodeState;
import idem.cluster.store.CopyRule;
import idem.cluster.store.Holders;
import idem.cluster.store.ReplicationPolicy;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.engine.ports.BlobRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds out whether a node may leave without taking saved data along. It counts only copies that have been read back for
 * the purpose: a holder on record may have lost its copy, and a file may have rotted. Only the control thread may call it.
 */
public final class DrainAudit {
    private static final int BLOBS_PER_READING = 500;
    private static final long BYTES_PER_READING = 64 << 20;

    /** What was read back is kept for a command that has timed out and is repeated, but no longer than this. */
    private static final long KEPT_NS = TimeUnit.MINUTES.toNanos(10);

    private record Scan(long begunNs, Set<String> held) {}

    private final Term term;
    private final Holders holders;
    private final CurrentPolicy policy;
    private final ReplicationCheck replicationCheck;
    private final RecoveryHandler recovery;
    private final Map<Integer, Scan> scansByDisk = new HashMap<>();
    private final Set<Integer> accounting = new HashSet<>();
    private Round round = new Round();

    /** What has been found out since the audit began, all by the numbers of processes, since a disk may come back old. */
    private static final class Round {
        final Map<Integer, Long> firstAskedNs = new HashMap<>();
        final Map<Integer, Set<String>> readBack = new HashMap<>();
        final Set<Integer> reading = new HashSet<>();
        long askedNs;
        boolean passed;
    }

    public DrainAudit(
            Term term,
            Holders holders,
            CurrentPolicy policy,
            ReplicationCheck replicationCheck,
            RecoveryHandler recovery) {
        this.term = term;
        this.holders = holders;
        this.policy = policy;
        this.replicationCheck = replicationCheck;
        this.recovery = recovery;
    }

    public void scanned(int disk, long begunNs, Set<String> held) {
        scansByDisk.put(disk, new Scan(begunNs, held));
        term.ledger().roster().disk(disk).ifPresent(node -> {
            round.readBack.getOrDefault(node.node(), new HashSet<>()).retainAll(held);
            account(node, held);
        });
    }

    /** Records what a later leader must know if the disk is to be removed while it is down. */
    private void account(NodeRecord node, Set<String> held) {
        Ledger ledger = term.ledger();
        DiskReconciliation found = recovery.accountOf(node, ledger);
        boolean news = switch (found) {
            case OPEN -> false;
            case AHEAD -> node.account() != DiskReconciliation.AHEAD;
            case RECONCILED -> isInDoubt(node, ledger) && isOnRecord(node, held, ledger);
        };
        if (news && accounting.add(node.node())) {
            var _ = term.commit(new Entry.Accounted(node.node(), found))
                    .whenCompleteAsync((_, _) -> accounting.remove(node.node()), term.loop());
        }
    }

    /** A recovered ledger may have gone back, or begun empty, so any disk may have results of which it knows nothing. */
    public static boolean isInDoubt(NodeRecord node, Ledger ledger) {
        boolean recovered = !ledger.generation().equals(ClusterGeneration.FIRST)
                || !ledger.roster().leaderHistory().recovered().equals(LeaderHistory.Point.START);
        return node.account() == DiskReconciliation.AHEAD || (node.account() == DiskReconciliation.OPEN && recovered);
    }

    /** Repair does not record a further holder of a blob that has enough. */
    private boolean isOnRecord(NodeRecord node, Set<String> held, Ledger ledger) {
        ReplicationPolicy now = policy.of(ledger.roster());
        return ledger.durableBlobs().stream()
                .filter(blob -> held.contains(blob.sha256()) && !blob.holders().contains(node.disk()))
                .allMatch(blob -> now.afterDrains()
                        .isMetBy(blob.holders().stream().filter(now::isLive).toList()));
    }

    /** Hears of a command to drain a node. One that only carries on with an unfinished drain keeps what that has found. */
    void commanded(NodeRecord node) {
        if (round.passed || !node.draining()) {
            round = new Round();
        }
    }

    /** Names what would be short of copies if every draining node stopped now, and has more of it read back. */
    Optional<String> obstacle(NodeRecord node) {
        Ledger ledger = term.ledger();
        long nowNs = term.loop().nanoTime();
        if (!round.firstAskedNs.isEmpty() && nowNs - round.askedNs > KEPT_NS) {
            round = new Round();
        }
        round.askedNs = nowNs;
        long sinceNs = round.firstAskedNs.computeIfAbsent(node.node(), _ -> nowNs);
        Optional<String> obstacle = recovery.obstacle(node, ledger).or(() -> shortage(node, ledger, sinceNs));
        round.passed = obstacle.isEmpty();
        Scan scan = scansByDisk.get(node.disk());
        if (round.passed && scan != null) {
            // The node may be stopped before its next scan.
            account(node, scan.held());
        }
        return obstacle;
    }

    /**
     * What reaches the disk after its scan is left to {@link ReplicationCheck}, or a drain could last as long as a run does. That asks
     * for fewer copies on the machines that stay while one is down, so such results count here too.
     */
    private Optional<String> shortage(NodeRecord node, Ledger ledger, long sinceNs) {
        long serversChangedAt = ledger.roster().disks().stream()
                .filter(NodeRecord::isServer)
                .mapToLong(NodeRecord::changedAt)
                .reduce(node.changedAt(), Math::max);
        if (replicationCheck.isNamingFromBefore(serversChangedAt)) {
            return Optional.of("what it has just stored is still being recorded");
        }
        if (!node.isLive()) {
            return isInDoubt(node, ledger)
                    ? Optional.of("it is down, and its disk may hold results that the cluster has no record of;"
                            + " start it again, or give those up with `idem cluster remove --lost`")
                    : shortage(ledger, blob -> blob.holders().contains(node.disk()));
        }
        Scan scan = scansByDisk.get(node.disk());
        ReplicationPolicy now = policy.of(ledger.roster());
        return scan == null || scan.begunNs() - sinceNs < 0
                ? Optional.of("its disk has not been surveyed yet")
                : shortage(
                        ledger,
                        blob -> scan.held().contains(blob.sha256())
                                || (blob.holders().contains(node.disk()) && !now.outlastsDrains(blob.holders())));
    }

    private Optional<String> shortage(Ledger ledger, Predicate<BlobRef> isOnNode) {
        Map<Integer, NodeRecord> staying = ledger.roster().disks().stream()
                .filter(NodeRecord::stays)
                .collect(Collectors.toMap(NodeRecord::disk, node -> node));
        CopyRule needed = policy.of(ledger.roster()).afterDrains();
        List<BlobRef> lacking = ledger.neededBlobs().stream()
                .filter(isOnNode)
                .filter(blob -> !needed.isMetBy(blob.holders().stream()
                        .flatMap(disk -> Stream.ofNullable(staying.get(disk)))
                        .filter(holder -> wasReadBack(blob, holder))
                        .map(NodeRecord::disk)
                        .toList()))
                .toList();
        Holders.byDisk(lacking).forEach((disk, blobs) -> {
            NodeRecord holder = staying.get(disk);
            if (holder != null && round.reading.add(holder.node())) {
                readBack(holder, blobs);
            }
        });
        return lacking.stream()
                .findFirst()
                .map(blob ->
                        "too few of the nodes that stay have read back blob " + blob.sha256() + awaitedServers(ledger));
    }

    /** Names the servers that are down, if those that are up could never be enough. */
    private String awaitedServers(Ledger ledger) {
        List<Address> down = ledger.roster().disks().stream()
                .filter(node -> node.isServer() && node.standing() == NodeState.SUSPECTED && !node.draining())
                .map(NodeRecord::address)
                .toList();
        return policy.of(ledger.roster()).isThin() && !down.isEmpty()
                ? "; start or remove the nodes that are down, at " + down
                : "";
    }

    private void readBack(NodeRecord holder, List<BlobRef> blobs) {
        List<BlobRef> some = new ArrayList<>();
        long bytes = 0;
        for (BlobRef blob : blobs) {
            if (!wasReadBack(blob, holder) && some.size() < BLOBS_PER_READING && bytes < BYTES_PER_READING) {
                some.add(blob);
                bytes += blob.size();
            }
        }
        Round asking = round;
        if (some.isEmpty()) {
            asking.reading.remove(holder.node());
            return;
        }
        var _ = holders.ask(holder.asDisk(), some, Duration.ZERO)
                .thenAcceptAsync(
                        sound -> {
                            asking.readBack
                                    .computeIfAbsent(holder.node(), _ -> new HashSet<>())
                                    .addAll(sound);
                            term.loop()
                                    .after(
                                            sound.isEmpty() ? Timeouts.RETRY : Duration.ZERO,
                                            () -> asking.reading.remove(holder.node()));
                        },
                        term.loop());
    }

    private boolean wasReadBack(BlobRef blob, NodeRecord holder) {
        return round.readBack.getOrDefault(holder.node(), Set.of()).contains(blob.sha256());
    }
}
