package idem.cluster.store;

import idem.cluster.net.DistinctLog;
import idem.cluster.net.Transport;
import idem.engine.ports.BlobRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Keeps three copies of every lasting blob, and collects what nothing needs. The leader runs one while it leads.
 *
 * <p>Each round surveys a few disks, <em>then</em> reads the catalogue, and then acts. In that order, a blob that a
 * survey saw and the catalogue does not name was either never named or is no longer wanted, even if this node has been
 * deposed or paused in between.
 */
public final class Repairer implements AutoCloseable {
    private static final Duration ROUND = Duration.ofMillis(500);
    private static final Duration SURVEY_TIMEOUT = Duration.ofSeconds(1);
    private static final long SURVEY_EVERY_NS = TimeUnit.SECONDS.toNanos(3);
    private static final int SURVEYS_PER_ROUND = 8;
    private static final int COPIES_AT_ONCE = 32;
    /** These include copies that only wait to be recorded, so that a slow control group does not set the pace. */
    private static final int REPAIRS_AT_ONCE = 256;
    /** A blob is stored before the control state names it, and a submission may take minutes to upload. */
    private static final Duration ORPHAN_AGE = Duration.ofMinutes(30);

    private final Disks disks;
    private final Catalogue catalogue;
    private final Duration orphanAge;
    private final Operations operations = new Operations();
    private final DistinctLog log = new DistinctLog();
    private final Map<Integer, Long> surveyedNs = new HashMap<>();
    /** For each blob, the holders that a survey found without it. */
    private final Map<String, Set<Integer>> lacking = new ConcurrentHashMap<>();

    private final Set<String> beingCopied = ConcurrentHashMap.newKeySet();
    private final Semaphore copyTurns = new Semaphore(COPIES_AT_ONCE);
    private final Semaphore repairTurns = new Semaphore(REPAIRS_AT_ONCE);
    private Map<String, BlobRef> wantedBefore = Map.of();

    /** Starts at once, and runs until it is closed. */
    public Repairer(Transport transport, DiskDirectory directory, Catalogue catalogue) {
        this(transport, directory, catalogue, ORPHAN_AGE);
    }

    Repairer(Transport transport, DiskDirectory directory, Catalogue catalogue, Duration orphanAge) {
        this.disks = new Disks(transport, directory);
        this.catalogue = catalogue;
        this.orphanAge = orphanAge;
        var _ = operations.start(this::repairUntilClosed);
    }

    /** Allows for a link or a disk as slow as 1 MB/s. */
    static Duration timeToCopy(BlobRef blob) {
        return Duration.ofSeconds(5).plusMillis(blob.size() / 1_000);
    }

    private Void repairUntilClosed() throws InterruptedException {
        while (true) {
            Thread.sleep(ROUND);
            try {
                round();
            } catch (ExecutionException | TimeoutException | RuntimeException e) {
                log.report("a round of repair was skipped: " + e.getClass().getSimpleName());
            }
        }
    }

    private void round() throws InterruptedException, ExecutionException, TimeoutException {
        Map<Disk, BlobAnswer.Stock> stocks = survey();
        Catalogue.Wanted wanted = catalogue.wanted().get(Disks.LONG_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        Map<String, BlobRef> blobs = new LinkedHashMap<>();
        wanted.blobs().forEach(blob -> blobs.put(blob.sha256(), blob));
        lacking.keySet().retainAll(blobs.keySet());
        Map<String, List<Integer>> seenOn = new HashMap<>();
        stocks.forEach((disk, stock) -> {
            stock.lasting()
                    .forEach(copy -> seenOn.computeIfAbsent(copy.sha256(), _ -> new ArrayList<>())
                            .add(disk.id()));
            noteLosses(disk, stock);
            collect(disk, stock, blobs.keySet(), wanted.runningRuns());
        });
        wantedBefore = blobs;
        for (BlobRef blob : blobs.values()) {
            if (!beingCopied.contains(blob.sha256()) && !repair(blob, seenOn.getOrDefault(blob.sha256(), List.of()))) {
                return;
            }
        }
    }

    private Map<Disk, BlobAnswer.Stock> survey() {
        long nowNs = System.nanoTime();
        Function<Disk, Long> ageNs = disk -> nowNs - surveyedNs.getOrDefault(disk.id(), nowNs - Long.MAX_VALUE);
        Map<Disk, CompletableFuture<BlobAnswer>> asked = disks.directory().live().stream()
                .filter(disk -> ageNs.apply(disk) > SURVEY_EVERY_NS)
                .sorted(Comparator.comparing(ageNs).reversed())
                .limit(SURVEYS_PER_ROUND)
                .collect(Collectors.toMap(
                        disk -> disk, disk -> disks.ask(disk, new BlobRequest.Survey(), SURVEY_TIMEOUT)));
        Map<Disk, BlobAnswer.Stock> stocks = new HashMap<>();
        asked.forEach((disk, answer) -> {
            surveyedNs.put(disk.id(), nowNs);
            if (answer.join() instanceof BlobAnswer.Stock stock) {
                stocks.put(disk, stock);
            }
        });
        return stocks;
    }

    /** Judges only blobs that were wanted before the survey began: a newer one may simply not have arrived. */
    private void noteLosses(Disk disk, BlobAnswer.Stock stock) {
        Set<String> held = stock.lasting().stream().map(LastingCopy::sha256).collect(Collectors.toSet());
        catalogue.surveyed(disk.id(), held);
        for (BlobRef blob : wantedBefore.values()) {
            if (held.contains(blob.sha256())) {
                noteHeld(blob, disk);
            } else if (blob.holders().contains(disk.id())) {
                lacking.computeIfAbsent(blob.sha256(), _ -> ConcurrentHashMap.newKeySet())
                        .add(disk.id());
            }
        }
    }

    private void noteHeld(BlobRef blob, Disk disk) {
        lacking.computeIfPresent(
                blob.sha256(), (_, holders) -> holders.remove(disk.id()) && holders.isEmpty() ? null : holders);
    }

    /** A running run may be about to name any blob, however old, so orphans go only while the cluster is idle. */
    private void collect(Disk disk, BlobAnswer.Stock stock, Set<String> wanted, Set<Long> runningRuns) {
        List<Long> ended = stock.checkpointedRuns().stream()
                .filter(run -> !runningRuns.contains(run))
                .toList();
        List<LastingCopy> orphans = stock.lasting().stream()
                .filter(copy -> runningRuns.isEmpty() && !wanted.contains(copy.sha256()))
                .filter(copy -> stock.nowMs() - copy.writtenMs() > orphanAge.toMillis())
                .toList();
        if (!ended.isEmpty() || !orphans.isEmpty()) {
            var _ = disks.ask(disk, new BlobRequest.Collect(ended, orphans), Disks.LONG_TIMEOUT);
        }
    }

    /**
     * Finds or makes one more copy if the blob is short of one. Returns false if copying is so far behind that it must wait.
     *
     * @param seenOn the disks on which this round's surveys found it, whether or not they are on record as its holders
     */
    private boolean repair(BlobRef blob, List<Integer> seenOn) throws InterruptedException {
        Set<Integer> without = lacking.getOrDefault(blob.sha256(), Set.of());
        List<Integer> sound = blob.holders().stream()
                .filter(id -> disks.isLive(id) && !without.contains(id))
                .toList();
        List<Integer> staying =
                sound.stream().filter(id -> !disks.directory().isDraining(id)).toList();
        if (disks.liveMachines(staying) >= disks.reachableCopies()) {
            return true;
        }
        if (!blob.holders().containsAll(seenOn)) {
            return start(blob, () -> record(blob, seenOn));
        }
        if (sound.isEmpty()) {
            return true;
        }
        Set<String> used = staying.stream()
                .map(disks::find)
                .filter(Objects::nonNull)
                .map(Disk::machine)
                .collect(Collectors.toSet());
        Optional<Disk> target = disks.ringFor(blob.sha256()).stream()
                .filter(disk ->
                        !used.contains(disk.machine()) && !disks.directory().isDraining(disk.id()))
                .findFirst();
        if (target.isEmpty()) {
            return true;
        }
        if (!copyTurns.tryAcquire(ROUND.toMillis(), TimeUnit.MILLISECONDS)) {
            return false;
        }
        boolean started = start(blob, () -> copy(blob, target.get()));
        if (!started) {
            copyTurns.release();
        }
        return started;
    }

    private boolean start(BlobRef blob, Callable<Boolean> repair) throws InterruptedException {
        if (!repairTurns.tryAcquire(ROUND.toMillis(), TimeUnit.MILLISECONDS)) {
            return false;
        }
        beingCopied.add(blob.sha256());
        var _ = operations.start(repair).whenComplete((_, _) -> {
            beingCopied.remove(blob.sha256());
            repairTurns.release();
        });
        return true;
    }

    private boolean copy(BlobRef blob, Disk target) throws InterruptedException, ExecutionException, TimeoutException {
        BlobAnswer answer;
        try {
            answer = disks.ask(target, new BlobRequest.Replicate(blob), timeToCopy(blob))
                    .get();
        } finally {
            copyTurns.release();
        }
        if (!(answer instanceof BlobAnswer.Done)) {
            disks.shun(target);
            return false;
        }
        noteHeld(blob, target);
        return record(blob, List.of(target.id()));
    }

    /** Holders that are only unreachable stay on the record: theirs may yet be the last copies. */
    private boolean record(BlobRef blob, List<Integer> alsoOn)
            throws InterruptedException, ExecutionException, TimeoutException {
        List<Integer> holders = blob.alsoOn(alsoOn).holders().stream()
                .filter(id -> !disks.directory().isRetired(id))
                .toList();
        if (!holders.equals(blob.holders())) {
            catalogue.recordHolders(blob.sha256(), holders).get(Disks.LONG_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        }
        return true;
    }

    @Override
    public void close() {
        operations.close();
    }
}
