package idem.cluster.store;

import idem.cluster.time.Loop;
import idem.cluster.transport.DistinctLog;
import idem.cluster.transport.Transport;
import idem.engine.ports.BlobRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
    private final Loop loop;
    /** Lasts until the repairer is closed. */
    private final Operation<Void> life;

    private final DistinctLog log = new DistinctLog();
    private final Map<Integer, Long> surveyedNs = new HashMap<>();
    /** For each blob, the holders that a survey found without it. */
    private final Map<String, Set<Integer>> lacking = new HashMap<>();

    private final Set<String> beingRepaired = new HashSet<>();
    private int copying;
    /** The blobs that this round has yet to look at, and the disks on which its surveys found each. */
    private Iterator<BlobRef> unreviewed = Collections.emptyIterator();

    private Map<String, List<Integer>> seenOn = Map.of();
    private Map<String, BlobRef> wantedBefore = Map.of();

    /** Starts at once, and runs until it is closed. */
    public Repairer(Transport transport, DiskDirectory directory, Catalogue catalogue, Loop loop) {
        this(transport, directory, catalogue, loop, ORPHAN_AGE);
    }

    Repairer(Transport transport, DiskDirectory directory, Catalogue catalogue, Loop loop, Duration orphanAge) {
        this.loop = loop;
        this.disks = new Disks(transport, directory, loop);
        this.catalogue = catalogue;
        this.orphanAge = orphanAge;
        life = new Operation<>(loop);
        life.after(ROUND, this::round);
    }

    /** Allows for a link or a disk as slow as 1 MB/s. */
    static Duration timeToCopy(BlobRef blob) {
        return Duration.ofSeconds(5).plusMillis(blob.size() / 1_000);
    }

    private void round() {
        var _ = CompletableFuture.completedFuture(this)
                .thenCompose(Repairer::survey)
                .thenCompose(stocks -> loop.limit(catalogue.wanted(), Disks.LONG_TIMEOUT)
                        .thenAcceptAsync(wanted -> review(stocks, wanted), loop))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        log.report("a round of repair was skipped: "
                                + Objects.requireNonNullElse(failure.getCause(), failure)
                                        .getClass()
                                        .getSimpleName());
                    }
                    life.after(ROUND, this::round);
                });
    }

    private void review(Map<Disk, BlobAnswer.Stock> stocks, Catalogue.Wanted wanted) {
        Map<String, BlobRef> blobs = new LinkedHashMap<>();
        wanted.blobs().forEach(blob -> blobs.put(blob.sha256(), blob));
        lacking.keySet().retainAll(blobs.keySet());
        seenOn = new HashMap<>();
        stocks.forEach((disk, stock) -> {
            stock.lasting()
                    .forEach(copy -> seenOn.computeIfAbsent(copy.sha256(), _ -> new ArrayList<>())
                            .add(disk.id()));
            noteLosses(disk, stock);
            collect(disk, stock, blobs.keySet(), wanted.runningRuns());
        });
        wantedBefore = blobs;
        unreviewed = blobs.values().iterator();
        repairMore();
    }

    private void repairMore() {
        while (unreviewed.hasNext()
                && copying < COPIES_AT_ONCE
                && beingRepaired.size() < REPAIRS_AT_ONCE
                && !life.result.isDone()) {
            BlobRef blob = unreviewed.next();
            if (!beingRepaired.contains(blob.sha256())) {
                repair(blob, seenOn.getOrDefault(blob.sha256(), List.of()));
            }
        }
    }

    private CompletableFuture<Map<Disk, BlobAnswer.Stock>> survey() {
        long nowNs = loop.nanoTime();
        Function<Disk, Long> ageNs = disk -> nowNs - surveyedNs.getOrDefault(disk.id(), nowNs - Long.MAX_VALUE);
        Map<Disk, BlobAnswer.Stock> stocks = new LinkedHashMap<>();
        CompletableFuture<?>[] answers = disks.directory().live().stream()
                .filter(disk -> ageNs.apply(disk) > SURVEY_EVERY_NS)
                .sorted(Comparator.comparing(ageNs).reversed())
                .limit(SURVEYS_PER_ROUND)
                .map(disk -> disks.ask(disk, new BlobRequest.Survey(), SURVEY_TIMEOUT)
                        .thenAcceptAsync(
                                answer -> {
                                    surveyedNs.put(disk.id(), nowNs);
                                    if (answer instanceof BlobAnswer.Stock stock) {
                                        stocks.put(disk, stock);
                                    }
                                },
                                loop))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(answers).thenApply(_ -> stocks);
    }

    /** Judges only blobs that were wanted before the survey began: a newer one may simply not have arrived. */
    private void noteLosses(Disk disk, BlobAnswer.Stock stock) {
        Set<String> held = stock.lasting().stream().map(LastingCopy::sha256).collect(Collectors.toSet());
        catalogue.surveyed(disk.id(), held);
        for (BlobRef blob : wantedBefore.values()) {
            if (held.contains(blob.sha256())) {
                noteHeld(blob, disk);
            } else if (blob.holders().contains(disk.id())) {
                lacking.computeIfAbsent(blob.sha256(), _ -> new HashSet<>()).add(disk.id());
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
     * Finds or makes one more copy if the blob is short of one.
     *
     * @param found the disks on which this round's surveys found it, whether or not they are on record as its holders
     */
    private void repair(BlobRef blob, List<Integer> found) {
        Set<Integer> without = lacking.getOrDefault(blob.sha256(), Set.of());
        List<Integer> sound = blob.holders().stream()
                .filter(id -> disks.isLive(id) && !without.contains(id))
                .toList();
        List<Integer> staying =
                sound.stream().filter(id -> !disks.directory().isDraining(id)).toList();
        if (disks.liveMachines(staying) >= disks.reachableCopies()) {
            return;
        }
        if (!blob.holders().containsAll(found)) {
            track(blob, record(blob, found));
            return;
        }
        if (sound.isEmpty()) {
            return;
        }
        Set<String> used = staying.stream()
                .map(disks::find)
                .filter(Objects::nonNull)
                .map(Disk::machine)
                .collect(Collectors.toSet());
        disks.ringFor(blob.sha256()).stream()
                .filter(disk ->
                        !used.contains(disk.machine()) && !disks.directory().isDraining(disk.id()))
                .findFirst()
                .ifPresent(target -> track(blob, copy(blob, target)));
    }

    private void track(BlobRef blob, CompletableFuture<?> repair) {
        beingRepaired.add(blob.sha256());
        var _ = repair.whenCompleteAsync(
                (_, _) -> {
                    beingRepaired.remove(blob.sha256());
                    repairMore();
                },
                loop);
    }

    private CompletableFuture<?> copy(BlobRef blob, Disk target) {
        CompletableFuture<BlobAnswer> copied = disks.ask(target, new BlobRequest.Replicate(blob), timeToCopy(blob));
        copying++;
        return copied.thenComposeAsync(
                answer -> {
                    copying--;
                    repairMore();
                    if (!(answer instanceof BlobAnswer.Done)) {
                        disks.shun(target);
                        return CompletableFuture.completedFuture(null);
                    }
                    noteHeld(blob, target);
                    return record(blob, List.of(target.id()));
                },
                loop);
    }

    /** Holders that are only unreachable stay on the record: theirs may yet be the last copies. */
    private CompletableFuture<?> record(BlobRef blob, List<Integer> alsoOn) {
        List<Integer> holders = blob.alsoOn(alsoOn).holders().stream()
                .filter(id -> !disks.directory().isRetired(id))
                .toList();
        return holders.equals(blob.holders())
                ? CompletableFuture.completedFuture(null)
                : loop.limit(catalogue.recordHolders(blob.sha256(), holders).copy(), Disks.LONG_TIMEOUT);
    }

    @Override
    public void close() {
        life.result.cancel(false);
    }
}
