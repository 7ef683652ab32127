package idem.cluster.store;

import idem.cluster.time.ChangingKeys;
import idem.engine.errors.Errors;
import idem.engine.ports.BlobRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Copies a committed checkpoint's layer again once it has lost a holder, or has waited long enough for a silent one. Its shard writes it anew for the next commit, but
 * while machines keep going there may be no next commit. It also brings the layers of fallbacks to the servers. Only the repairer's loop may call it.
 *
 * <p>The new copy goes in the durable retention class, where no commit deletes it, and is collected from here once no checkpoint needs it.
 * The ledger does not hear of it: a new leader finds it in a scan, in which the disk says that it is a layer.
 */
final class LayerRepairer {
    private static final int COPIES_AT_ONCE = 64;

    /** A node's layers share their holders, so there are far fewer of these to judge than there are layers. */
    private record Placement(List<Integer> holders, boolean ofFallback) {}

    private final Disks disks;
    private final SilentDisks silent;
    private final BlobCatalogue catalogue;
    private final Operation<?> life;

    /** The disks that have such a copy, by its hash. */
    private final Map<String, Set<Integer>> copies = new HashMap<>();

    /** The disks that have failed to take a layer, which are tried again only when no other is left. */
    private final Map<String, Set<Integer>> failures = new HashMap<>();

    /** The disks that are being sent a layer, by its hash. */
    private final Map<String, Set<Integer>> copying = new HashMap<>();

    private Set<String> fallbackLayers = Set.of();
    /** Whether a holder has gone since the layers were written. */
    private boolean afterLoss;

    private Iterator<BlobRef> unreviewed = Collections.emptyIterator();

    LayerRepairer(Disks disks, SilentDisks silent, BlobCatalogue catalogue, Operation<?> life) {
        this.disks = disks;
        this.silent = silent;
        this.catalogue = catalogue;
        this.life = life;
    }

    /**
     * Takes the scans, and what the catalogue said after them.
     *
     * @param ofFallbacks the hashes of the layers that the servers must have
     * @param mayGo says of a hash whether no durable blob has it, or is about to
     */
    void review(
            List<DiskLister.Scan> scanned,
            Map<String, BlobRef> layers,
            Set<String> ofFallbacks,
            Predicate<String> mayGo) {
        fallbackLayers = ofFallbacks;
        afterLoss = layers.values().stream()
                .filter(layer -> !ofFallbacks.contains(layer.sha256()))
                .map(BlobRef::holders)
                .distinct()
                .flatMap(List::stream)
                .anyMatch(disk -> !disks.policy().isLive(disk));
        scanned.forEach(scan -> review(scan, layers.keySet(), mayGo));
        copies.forEach((sha256, held) -> held.removeIf(disk -> !layers.containsKey(sha256) && !disks.isLive(disk)));
        copies.values().removeIf(Set::isEmpty);
        failures.keySet().retainAll(layers.keySet());
        // A copy to a disk that has gone would keep its layer waiting until the request timed out.
        copying.values().forEach(targets -> targets.removeIf(disk -> !disks.isLive(disk)));
        copying.values().removeIf(Set::isEmpty);
        catalogue.layerCopies(copies.entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, held -> List.copyOf(held.getValue()))));

        Map<Placement, Boolean> wantsMore = new HashMap<>();
        Stream<BlobRef> lacking = layers.values().stream()
                .filter(layer -> wantsMore.computeIfAbsent(
                        new Placement(holders(layer), ofFallbacks.contains(layer.sha256())),
                        _ -> targetOf(layer).wantsMoreThan(counted(layer))));
        unreviewed =
                ChangingKeys.sort(lacking, layer -> liveHolders(layer).size()).iterator();
        copyMore();
    }

    private void review(DiskLister.Scan scan, Set<String> layers, Predicate<String> mayGo) {
        int disk = scan.disk().id();
        List<DurableCopy> spent = new ArrayList<>();
        for (BlobAnswer.Stock page : scan.pages()) {
            for (DurableCopy copy : page.durable()) {
                String sha256 = copy.sha256();
                if (layers.contains(sha256)) {
                    add(copies, sha256, disk);
                    continue;
                }
                Optional.ofNullable(copies.get(sha256)).ifPresent(held -> held.remove(disk));
                if (page.repairedLayers().contains(sha256) && mayGo.test(sha256)) {
                    spent.add(copy);
                }
            }
        }
        if (!spent.isEmpty()) {
            var _ = disks.ask(scan.disk(), new BlobRequest.Collect(List.of(), spent, true), Disks.LONG_TIMEOUT);
        }
    }

    private void copyMore() {
        while (unreviewed.hasNext() && copying.size() < COPIES_AT_ONCE && !life.result.isDone()) {
            BlobRef layer = unreviewed.next();
            Errors.survive("the repair of a layer", () -> repair(layer));
        }
    }

    private void repair(BlobRef layer) {
        List<Integer> live = liveHolders(layer);
        if (!live.isEmpty()) {
            Set<Integer> failed = failures.getOrDefault(layer.sha256(), Set.of());
            List<Disk> candidates = disks.ringFor(layer.sha256()).stream()
                    .sorted(Comparator.comparing(disk -> failed.contains(disk.id())))
                    .toList();
            List<Integer> expected = Stream.concat(
                            counted(layer).stream(), copying.getOrDefault(layer.sha256(), Set.of()).stream())
                    .toList();
            targetOf(layer)
                    .additions(expected, candidates)
                    .forEach(disk -> copy(new BlobRef(layer.sha256(), layer.size(), live), disk));
        }
    }

    private void copy(BlobRef layer, Disk target) {
        var _ = disks.ask(target, new BlobRequest.ReplicateLayer(layer), Repairer.timeToCopy(layer))
                .thenAcceptAsync(
                        answer -> Errors.survive("the repair of layers", () -> copied(layer, target, answer)),
                        disks.loop());
        add(copying, layer.sha256(), target.id());
    }

    private void copied(BlobRef layer, Disk target, BlobAnswer answer) {
        copying.computeIfPresent(
                layer.sha256(), (_, targets) -> targets.remove(target.id()) && targets.isEmpty() ? null : targets);
        add(answer instanceof BlobAnswer.Done ? copies : failures, layer.sha256(), target.id());
        copyMore();
    }

    private CopyRule targetOf(BlobRef layer) {
        return fallbackLayers.contains(layer.sha256())
                ? disks.policy().repairedFallback()
                : disks.policy().repairedCheckpoint(afterLoss);
    }

    private List<Integer> counted(BlobRef layer) {
        boolean ofFallback = fallbackLayers.contains(layer.sha256());
        return silent.counted(holders(layer), live -> disks.policy().layerCanWaitWith(live, ofFallback));
    }

    private List<Integer> liveHolders(BlobRef layer) {
        return holders(layer).stream().filter(disks.policy()::isLive).toList();
    }

    private List<Integer> holders(BlobRef layer) {
        Set<Integer> added = copies.get(layer.sha256());
        return added == null
                ? layer.holders()
                : layer.alsoOn(List.copyOf(added)).holders();
    }

    private static void add(Map<String, Set<Integer>> disksByHash, String sha256, int disk) {
        disksByHash.computeIfAbsent(sha256, _ -> new TreeSet<>()).add(disk);
    }
}
