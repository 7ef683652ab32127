package idem.cluster.store;

import idem.cluster.time.Timeouts;
import idem.cluster.transport.DistinctLog;
import idem.engine.errors.Errors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Has the live disks list what they hold, a few at a time and page by page. While the nodes stay as they are, a scan can find little
 * but rot, so the more blobs there are, the longer a disk rests. Only its loop may call it.
 */
final class DiskLister {
    /** How long a round waits for the scans that it began. One that takes longer goes on, and is left to a later round. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private static final long REST_NS = TimeUnit.SECONDS.toNanos(3);
    /** Keeps scans to a few percent of a core; see journal/an-old-cluster.md. */
    private static final long QUIET_REST_NS_PER_BLOB = 200_000;

    private static final int PER_ROUND = 8;

    /**
     * All that one disk held.
     *
     * @param node the process that had the disk when it began
     * @param wantedBefore the blobs that were wanted when it began
     */
    record Scan(Disk disk, int node, long begunNs, BlobTable wantedBefore, List<BlobAnswer.Stock> pages) {}

    private final Disks disks;
    private final Operation<?> life;
    private final DistinctLog log = new DistinctLog();
    private final Map<Integer, Long> endedNs = new HashMap<>();
    /** Until when each disk may rest, if it has been scanned since anything last happened. */
    private final Map<Integer, Long> quietUntilNs = new HashMap<>();

    private final Set<Integer> underWay = new HashSet<>();
    private final List<Scan> whole = new ArrayList<>();

    private ReplicationPolicy policy = ReplicationPolicy.EMPTY;

    DiskLister(Disks disks, Operation<?> life) {
        this.disks = disks;
        this.life = life;
    }

    /** Begins the scans that are due, and soon yields all that have ended since the last call. */
    CompletableFuture<List<Scan>> next(BlobTable wanted) {
        long nowNs = disks.loop().nanoTime();
        if (!policy.equals(disks.policy())) {
            policy = disks.policy();
            quietUntilNs.clear();
        }
        quietUntilNs.values().removeIf(untilNs -> untilNs - nowNs <= 0);
        Function<Disk, Long> ageNs = disk -> nowNs - endedNs.getOrDefault(disk.id(), nowNs - Long.MAX_VALUE);
        List<Disk> due = disks.directory().live().stream()
                .filter(disk -> !underWay.contains(disk.id()) && ageNs.apply(disk) > REST_NS)
                .filter(disk -> !quietUntilNs.containsKey(disk.id())
                        || disks.directory().isDraining(disk.id()))
                .sorted(Comparator.comparing(ageNs).reversed())
                .limit(PER_ROUND)
                .toList();
        long quietNs = QUIET_REST_NS_PER_BLOB * wanted.hashes().size();
        due.forEach(disk -> quietUntilNs.put(disk.id(), nowNs + quietNs));
        CompletableFuture<?>[] begun = due.stream()
                .map(disk ->
                        list(new Scan(disk, disks.directory().nodeOf(disk.id()), nowNs, wanted, new ArrayList<>())))
                .toArray(CompletableFuture<?>[]::new);
        return disks.loop()
                .limit(CompletableFuture.allOf(begun), PATIENCE)
                .handleAsync((_, _) -> takeWhole(), disks.loop());
    }

    /** Has a disk scanned again within a few seconds. */
    void hurry(Disk disk) {
        quietUntilNs.remove(disk.id());
    }

    private CompletableFuture<Void> list(Scan scan) {
        int disk = scan.disk().id();
        underWay.add(disk);
        return CompletableFuture.completedFuture(scan)
                .thenCompose(_ -> listAfter("", scan))
                .whenComplete((_, failure) -> {
                    underWay.remove(disk);
                    endedNs.put(disk, disks.loop().nanoTime());
                    if (failure != null) {
                        hurry(scan.disk());
                        Errors.report("the scan of a disk", failure);
                    }
                });
    }

    private CompletableFuture<Void> listAfter(String hash, Scan scan) {
        Disk disk = scan.disk();
        return disks.ask(disk, new BlobRequest.Survey(hash), Timeouts.SLOW_ANSWER)
                .thenComposeAsync(
                        answer -> {
                            if (answer instanceof BlobAnswer.Stock page) {
                                scan.pages().add(page);
                                String last = page.last();
                                if (last == null) {
                                    whole.add(scan);
                                } else if (!life.result.isDone()) {
                                    return listAfter(last, scan);
                                }
                            } else {
                                hurry(disk);
                                log.report("the disk at " + disk.address()
                                        + " did not list its blobs, and will be asked again");
                            }
                            return CompletableFuture.completedFuture(null);
                        },
                        disks.loop());
    }

    private List<Scan> takeWhole() {
        List<Scan> taken = List.copyOf(whole);
        whole.clear();
        return taken;
    }
}
