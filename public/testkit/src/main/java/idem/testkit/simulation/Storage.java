package idem.testkit.simulation;

import idem.engine.checkpoint.Layer;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Retention;
import idem.engine.run.Fallback;
import idem.engine.run.RunState;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A model of the cluster's disks as a whole, which also remembers what the checkers need to know about them. */
final class Storage {
    static final int COPIES = 3;
    private static final long REPAIR_GAP_NS = 500 * Timeline.MS;

    private final Cluster cluster;
    private final Map<String, Set<Integer>> everSyncedOn = new HashMap<>();
    private final Set<Disk.Copy> durable = new LinkedHashSet<>();
    private final Map<Disk.Copy, Set<Integer>> droppedFrom = new HashMap<>();
    private boolean checkpointMissed;
    private boolean checkpointMissedForNow;
    private boolean programDestroyed;

    Storage(Cluster cluster) {
        this.cluster = cluster;
    }

    static String sha256(byte[] content) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    int quorum() {
        return Math.min(COPIES, cluster.conditions.machines()) / 2 + 1;
    }

    /** Stores a blob at once, as a client has before it submits a run. */
    BlobRef preload(String sha256, byte[] content) {
        var copy = new Disk.Copy(sha256, Disk.DURABLE);
        List<Disk> disks =
                cluster.dice.shuffled(disks().toList()).stream().limit(COPIES).toList();
        for (Disk disk : disks) {
            disk.write(copy);
            var _ = sync(disk, copy, content);
        }
        return new BlobRef(
                sha256, content.length, disks.stream().map(disk -> disk.id).toList());
    }

    boolean sync(Disk disk, Disk.Copy copy, byte[] content) {
        if (!disk.sync(copy, content)) {
            return false;
        }
        if (copy.epoch() == Disk.DURABLE) {
            durable.add(copy);
        }
        everSyncedOn.computeIfAbsent(copy.sha256(), _ -> new HashSet<>()).add(disk.id);
        return true;
    }

    boolean hasBeenOnQuorum(BlobRef blob) {
        return everSyncedOn.getOrDefault(blob.sha256(), Set.of()).size() >= quorum();
    }

    /** Reads a blob from any disk at all, even of a machine that is down. */
    byte @Nullable [] read(BlobRef blob) {
        return disks().map(disk -> disk.read(blob.sha256()))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    void retain(Disk disk, Retention retention) {
        for (Disk.Copy copy : disk.delete(held -> !retention.keeps(held.epoch(), held.sha256()))) {
            droppedFrom.computeIfAbsent(copy, _ -> new HashSet<>()).add(disk.id);
        }
    }

    /** Says whether any of a layer's holders has dropped it. Nobody would ask another disk for it. */
    boolean wasDropped(Layer layer) {
        var copy = new Disk.Copy(layer.blob().sha256(), layer.epoch());
        return !Collections.disjoint(
                droppedFrom.getOrDefault(copy, Set.of()), layer.blob().holders());
    }

    /** Notes that a blob is gone for good. That is no fault's doing if it is outdated. */
    void miss(BlobRef blob) {
        checkpointMissed |= isCommitted(blob);
    }

    /** Notes that a blob has long been beyond a node's reach. */
    void missForNow(BlobRef blob) {
        checkpointMissedForNow |= isCommitted(blob);
    }

    boolean hasMissedCheckpointForNow() {
        return checkpointMissedForNow;
    }

    private boolean isCommitted(BlobRef blob) {
        return cluster.log.state().execution().shards().stream()
                .flatMap(shard -> shard.checkpoint().stream())
                .anyMatch(layer -> layer.blob().equals(blob));
    }

    boolean hasMissedCheckpoint() {
        return checkpointMissed;
    }

    /** Says whether every durable blob would survive the loss of {@code disk}, which is what the cluster tolerates. */
    boolean canSpare(Disk disk) {
        return durable.stream().allMatch(copy -> !disk.has(copy) || holders(copy) > 1);
    }

    void destroyCheckpoints() {
        disks().forEach(disk -> disk.delete(copy -> copy.epoch() != Disk.DURABLE));
    }

    /** Destroys every checkpoint but those of the fallback that is secured, as the loss of all workers would. */
    void destroyAllButFallback() {
        Set<String> spared = cluster.log.state().execution().fallbacks().stream()
                .filter(Fallback::secured)
                .flatMap(Fallback::blobs)
                .map(BlobRef::sha256)
                .collect(Collectors.toSet());
        disks().forEach(disk -> disk.delete(copy -> copy.epoch() != Disk.DURABLE && !spared.contains(copy.sha256())));
    }

    /** Destroys every copy of everything but the results. */
    void destroyProgram() {
        RunState run = cluster.log.state();
        Set<String> doomed = Stream.concat(Stream.of(run.plan()), run.packs().stream())
                .map(BlobRef::sha256)
                .collect(Collectors.toSet());
        disks().forEach(disk -> disk.delete(copy -> doomed.contains(copy.sha256())));
        destroyCheckpoints();
        programDestroyed = true;
    }

    boolean isProgramDestroyed() {
        return programDestroyed;
    }

    /** Copies each durable blob that is short of copies to one more disk, and goes on doing so. */
    void repair() {
        for (Disk.Copy copy : durable) {
            if (holders(copy) < Math.min(COPIES, cluster.machines.size())) {
                Machine from = cluster.dice.pick(cluster.machines);
                Machine to = cluster.dice.pick(cluster.machines);
                byte[] content = from.disk.read(copy.sha256());
                if (content != null && from.isResponsive() && cluster.wires.canAsk(from, to)) {
                    to.disk.write(copy);
                    var _ = to.disk.sync(copy, content);
                }
            }
        }
        cluster.timeline.after(REPAIR_GAP_NS, this::repair);
    }

    private int holders(Disk.Copy copy) {
        int holders = 0;
        for (Machine machine : cluster.machines) {
            holders += machine.disk.has(copy) ? 1 : 0;
        }
        return holders;
    }

    private Stream<Disk> disks() {
        return cluster.machines.stream().map(machine -> machine.disk);
    }
}
