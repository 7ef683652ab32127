package idem.cluster.store;

import idem.cluster.time.Loop;
import idem.cluster.transport.DistinctLog;
import idem.cluster.transport.Transport;
import idem.engine.errors.Errors;
import idem.engine.ports.BlobRef;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps the copies of every durable blob that the {@link ReplicationPolicy} asks for, and collects what nothing needs. The leader runs one while it leads.
 *
 * <p>Each round scans a few disks, <em>then</em> reads the catalogue, and then acts. In that order, a blob that a
 * scan saw and the catalogue does not name was either never named or is no longer wanted, even if this node has been
 * deposed or paused in between.
 *
 * <p>A holder that has just fallen silent is waited for, if the other copies are safe enough ({@link SilentDisks}).
 * A copy that only stands in for a holder that is away is not given the last of a disk's room. When that is back, the {@link
 * Trimmer} drops one of the two.
 *
 * <p>An error ends only the part of a round that met it, and the next round begins that part again.
 */
public final class Repairer implements AutoCloseable {
    private static final RetentionClass DURABLE = new RetentionClass.Durable();
    private static final Duration ROUND = Duration.ofMillis(500);

    private static final int COPIES_AT_ONCE = 32;
    /** These include copies that only wait to be recorded, so that a slow control group does not set the pace. */
    private static final int REPAIRS_AT_ONCE = 256;
    /** A disk fetches a whole blob before it finds that it can't write it, so it is then sent none for this long. */
    private static final Duration REST = Duration.ofSeconds(5);

    /** Stand-ins leave a quarter of a disk's room for blobs free, however large it is and whatever else it is used for. */
    private static final int HELD_PER_FREE_BYTE = 3;

    /** A surplus copy stays until nobody has written it, or asked for it, for this long. */
    private static final Duration SURPLUS_AGE = Duration.ofSeconds(30);

    private final Disks disks;
    private final BlobCatalogue catalogue;
    private final Loop loop;
    /** Lasts until the repairer is closed, so no step of it may throw. */
    private final Operation<Void> life;

    private final DistinctLog log = new DistinctLog();
    private final DiskLister scans;
    private final Collector collector;
    private final Trimmer trimmer;
    private final SilentDisks silent;
    private final LayerRepairer layerRepairer;
    /** For each blob, the holders that a scan found without it. */
    private final Map<String, Set<Integer>> lacking = new HashMap<>();

    /** For each blob, the disks that a scan found with it, and that were not on record as its holders. */
    private final Map<String, Set<Integer>> unrecorded = new HashMap<>();

    /** The nodes whose disks a scan has compared with what is wanted. A leader's first scans begin before that is known. */
    private final Set<Integer> compared = new HashSet<>();

    private final Set<String> beingRepaired = new HashSet<>();
    /** The blobs whose last copy failed, the latest failure last. They take turns behind the others, and so starve none. */
    private final Set<String> failed = new LinkedHashSet<>();

    private final Set<Integer> resting = new HashSet<>();
    /** The disks that have lately declined a stand-in. They are still sent other copies. */
    private final Set<Integer> tight = new HashSet<>();
    /** What each disk is on record as holding, with what it has been sent since this round began. */
    private final Map<Integer, Long> bytesByDisk = new HashMap<>();

    /** What each disk is being sent, which its free space may not show yet. */
    private final Map<Integer, Long> copyingBytes = new HashMap<>();

    private int copying;
    /** The blobs that this round has yet to look at. Those with the fewest copies come first. */
    private Iterator<BlobRef> unreviewed = Collections.emptyIterator();

    private BlobTable wantedBefore = BlobTable.EMPTY;

    /** Starts at once, and runs until it is closed. */
    public Repairer(Transport transport, DiskDirectory directory, BlobCatalogue catalogue, Loop loop) {
        this(transport, directory, catalogue, loop, Collector.ORPHAN_AGE);
    }

    Repairer(Transport transport, DiskDirectory directory, BlobCatalogue catalogue, Loop loop, Duration orphanAge) {
        this.loop = loop;
        this.disks = new Disks(transport, directory, loop);
        this.catalogue = catalogue;
        collector = new Collector(disks, orphanAge);
        life = new Operation<>(loop);
        scans = new DiskLister(disks, life);
        silent = new SilentDisks(disks);
        layerRepairer = new LayerRepairer(disks, silent, catalogue, life);
        trimmer = new Trimmer(disks, catalogue, Collections.min(List.of(SURPLUS_AGE, orphanAge)));
        life.after(ROUND, this::round);
    }

    /** Allows for a link or a disk as slow as 1 MB/s. */
    static Duration timeToCopy(BlobRef blob) {
        return Duration.ofSeconds(5).plusMillis(blob.size() / 1_000);
    }

    private void round() {
        var _ = CompletableFuture.completedFuture(wantedBefore)
                .thenCompose(wanted -> Errors.orElse(
                        "the scan of disks",
                        () -> scans.next(wanted),
                        () -> CompletableFuture.completedFuture(List.of())))
                .thenCompose(scanned -> loop.limit(catalogue.wanted(), Disks.LONG_TIMEOUT)
                        .thenAcceptAsync(
                                wanted -> Errors.survive("a round of repair", () -> review(scanned, wanted)), loop))
                .whenComplete((_, failure) -> {
                    life.after(ROUND, this::round);
                    if (failure != null) {
                        log.report("a round of repair was skipped: " + Errors.unwrap(failure));
                    }
                });
    }

    private void review(List<DiskLister.Scan> scanned, BlobCatalogue.Wanted wanted) {
        BlobTable blobs = wanted.blobs();
        Map<String, BlobRef> layers = new LinkedHashMap<>();
        wanted.layers().forEach(layer -> layers.put(layer.sha256(), layer));
        Predicate<String> isKept = sha256 -> blobs.contains(sha256) || layers.containsKey(sha256);
        lacking.keySet().retainAll(blobs.hashes());
        unrecorded.keySet().retainAll(blobs.hashes());
        compared.retainAll(liveNodes());
        silent.update();
        scanned.forEach(scan -> note(scan, blobs));
        boolean mayLackBytes = Errors.orElse("the count of copies", () -> mayLackBytes(blobs), () -> true);
        clear(scanned, "the collection of garbage", scan -> collector.collect(scan, isKept, wanted, mayLackBytes));
        if (!wanted.disposal().halted()) {
            clear(scanned, "the trimming of copies", scan -> trimmer.trim(scan, blobs, this::sound));
        }
        // Both leave garbage that only a scan finds.
        if (!wanted.disposal().givenUp().isEmpty() || !wanted.fallbackLayers().isEmpty()) {
            disks.directory().live().forEach(scans::hurry);
        }
        wantedBefore = blobs;
        Errors.survive("the repair of blobs", () -> repairAll(blobs));
        Errors.survive(
                "the repair of layers",
                () -> layerRepairer.review(
                        scanned,
                        layers,
                        wanted.fallbackLayers(),
                        sha256 -> !blobs.contains(sha256) && wanted.disposal().allows(sha256)));
    }

    /** Has {@code step} clear each disk, and say whether to scan that again soon. */
    private void clear(List<DiskLister.Scan> scanned, String what, Predicate<DiskLister.Scan> step) {
        for (DiskLister.Scan scan : scanned) {
            if (Errors.orElse(what, () -> step.test(scan), () -> true)) {
                scans.hurry(scan.disk());
            }
        }
    }

    private void repairAll(BlobTable blobs) {
        bytesByDisk.clear();
        blobs.groups()
                .forEach(group -> group.holders().forEach(disk -> bytesByDisk.merge(disk, group.bytes(), Long::sum)));
        failed.retainAll(blobs.hashes());
        catalogue.lacking(
                lacking.entrySet().stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, holders -> Set.copyOf(holders.getValue()))),
                Set.copyOf(compared));
        unreviewed = Stream.concat(
                        shortOfCopies(blobs)
                                .filter(blob -> !failed.contains(blob.sha256()))
                                .collect(Collectors.groupingBy(
                                        blob -> sound(blob).size(), TreeMap::new, Collectors.toList()))
                                .values()
                                .stream()
                                .flatMap(List::stream),
                        failed.stream().map(blobs::find))
                .toList()
                .iterator();
        repairMore();
    }

    private Set<Integer> liveNodes() {
        return disks.directory().live().stream()
                .map(disk -> disks.directory().nodeOf(disk.id()))
                .collect(Collectors.toSet());
    }

    /** Says whether some blob is not known to have a sound copy. A run may then have to start again, as after a restore. */
    private boolean mayLackBytes(BlobTable blobs) {
        return (!blobs.hashes().isEmpty() && !compared.containsAll(liveNodes()))
                || shortOfCopies(blobs).anyMatch(blob -> sound(blob).isEmpty());
    }

    /** A blob is as well off as its group, unless a scan has missed it. */
    private Stream<BlobRef> shortOfCopies(BlobTable blobs) {
        CopyRule target = disks.policy().target(DURABLE);
        return Stream.concat(
                blobs.groups().stream()
                        .filter(group -> target.wantsMoreThan(counted(group.holders())))
                        .flatMap(BlobTable.Group::blobs)
                        .filter(blob -> !lacking.containsKey(blob.sha256())),
                lacking.keySet().stream()
                        .map(blobs::find)
                        .filter(blob -> blob != null
                                && target.wantsMoreThan(counted(notLacking(blob).toList()))));
    }

    private void repairMore() {
        while (unreviewed.hasNext()
                && copying < COPIES_AT_ONCE
                && beingRepaired.size() < REPAIRS_AT_ONCE
                && !life.result.isDone()) {
            BlobRef blob = unreviewed.next();
            if (!beingRepaired.contains(blob.sha256())) {
                Errors.survive("the repair of a blob", () -> repair(blob));
            }
        }
    }

    /** Only a blob that was wanted before the scan began counts as lost: a newer one may simply not have arrived. */
    private void note(DiskLister.Scan scan, BlobTable wanted) {
        int disk = scan.disk().id();
        Set<String> held = new HashSet<>();
        Set<String> doubted = new HashSet<>();
        for (BlobAnswer.Stock page : scan.pages()) {
            page.durable().forEach(copy -> held.add(copy.sha256()));
            doubted.addAll(page.doubted());
        }
        catalogue.scanned(disk, scan.begunNs(), held);
        if (!scan.wantedBefore().hashes().isEmpty()) {
            compared.add(scan.node());
        }
        Predicate<String> isSound = sha256 -> held.contains(sha256) && !doubted.contains(sha256);
        List.copyOf(lacking.keySet()).stream().filter(isSound).forEach(sha256 -> mark(lacking, sha256, disk, false));
        scan.wantedBefore()
                .on(disk)
                .map(BlobRef::sha256)
                .filter(sha256 -> !isSound.test(sha256) && wanted.contains(sha256))
                .forEach(sha256 -> mark(lacking, sha256, disk, true));
        List.copyOf(unrecorded.keySet()).forEach(sha256 -> mark(unrecorded, sha256, disk, false));
        for (String sha256 : held) {
            BlobRef blob = wanted.find(sha256);
            if (blob != null && !blob.holders().contains(disk) && !doubted.contains(sha256)) {
                mark(unrecorded, sha256, disk, true);
            }
        }
    }

    private static void mark(Map<String, Set<Integer>> marks, String sha256, int disk, boolean marked) {
        if (marked) {
            marks.computeIfAbsent(sha256, _ -> new HashSet<>()).add(disk);
        } else {
            marks.computeIfPresent(sha256, (_, others) -> others.remove(disk) && others.isEmpty() ? null : others);
        }
    }

    /** Finds or makes one more copy if the blob is short of one. */
    private void repair(BlobRef blob) {
        ReplicationPolicy policy = disks.policy();
        CopyRule target = policy.target(DURABLE);
        List<Integer> sound = sound(blob);
        List<Integer> counted = counted(notLacking(blob).toList());
        if (!target.wantsMoreThan(counted)) {
            return;
        }
        List<Integer> found = unrecorded.getOrDefault(blob.sha256(), Set.of()).stream()
                .filter(disks::isLive)
                .toList();
        if (!blob.holders().containsAll(found)) {
            track(blob, record(blob, found));
            return;
        }
        if (sound.isEmpty()) {
            return;
        }
        boolean standIn = policy.quorum().isMetBy(sound)
                && target.isMetBy(notLacking(blob).toList());
        List<Disk> candidates = disks.ringFor(blob.sha256()).stream()
                .filter(disk -> !resting.contains(disk.id()) && !(standIn && tight.contains(disk.id())))
                .toList();
        target.additions(counted, candidates).stream()
                .findFirst()
                .ifPresent(disk -> track(blob, copy(blob, disk, standIn)));
    }

    private List<Integer> counted(List<Integer> holders) {
        return silent.counted(holders, disks.policy()::canWaitWith);
    }

    private List<Integer> sound(BlobRef blob) {
        return notLacking(blob).filter(disks.policy()::isLive).toList();
    }

    private Stream<Integer> notLacking(BlobRef blob) {
        Set<Integer> without = lacking.getOrDefault(blob.sha256(), Set.of());
        return blob.holders().stream().filter(id -> !without.contains(id));
    }

    /** Returns how many bytes the disk has with this blob. */
    private long count(BlobRef blob, int disk) {
        return bytesByDisk.merge(disk, (long) blob.size(), Long::sum);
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

    private CompletableFuture<?> copy(BlobRef blob, Disk target, boolean standIn) {
        long heldBytes = count(blob, target.id());
        long keepFreeBytes = standIn
                ? BlobStore.HEADROOM_BYTES + heldBytes / HELD_PER_FREE_BYTE + copyingBytes.getOrDefault(target.id(), 0L)
                : 0;
        CompletableFuture<BlobAnswer> copied =
                disks.ask(target, new BlobRequest.Replicate(blob, keepFreeBytes), timeToCopy(blob));
        copyingBytes.merge(target.id(), (long) blob.size(), Long::sum);
        copying++;
        return copied.thenComposeAsync(
                answer -> {
                    copying--;
                    copyingBytes.merge(target.id(), (long) -blob.size(), Long::sum);
                    failed.remove(blob.sha256());
                    if (answer instanceof BlobAnswer.Unwritable && resting.add(target.id())) {
                        life.after(REST, () -> resting.remove(target.id()));
                    }
                    if (answer instanceof BlobAnswer.Declined && tight.add(target.id())) {
                        life.after(REST, () -> tight.remove(target.id()));
                    }
                    repairMore();
                    if (!(answer instanceof BlobAnswer.Done)) {
                        failed.add(blob.sha256());
                        if (!(answer instanceof BlobAnswer.Declined)) {
                            disks.shun(target);
                        }
                        return CompletableFuture.completedFuture(null);
                    }
                    mark(lacking, blob.sha256(), target.id(), false);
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
