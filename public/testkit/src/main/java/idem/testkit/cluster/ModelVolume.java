package idem.testkit.cluster;

import idem.cluster.store.BlobAnswer;
import idem.cluster.store.BlobRequest;
import idem.cluster.store.DurableCopy;
import idem.cluster.store.RetentionClass;
import idem.cluster.store.Volume;
import idem.cluster.time.Loop;
import idem.engine.ports.Retention;
import idem.engine.ports.SharedBytes;
import idem.testkit.simulation.Timeline;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A model of the files that hold one process's blobs. */
final class ModelVolume implements Volume {
    private final ModelDisk disk;
    private final Executor io;
    private final Loop clock;
    private final Consumer<String> onDurableSynced;
    private final long openedMs;
    private final Map<Long, byte[]> drafts = new HashMap<>();
    private final Map<String, Long> writtenMs = new HashMap<>();

    ModelVolume(ModelDisk disk, Executor io, Loop clock, Consumer<String> onDurableSynced) {
        this.disk = disk;
        this.io = io;
        this.clock = clock;
        this.onDurableSynced = onDurableSynced;
        openedMs = nowMs();
    }

    @Override
    public Executor io() {
        return io;
    }

    @Override
    public void write(BlobRequest.Write write) throws IOException {
        if (disk.full) {
            throw new IOException("it is full");
        }
        if ((disk.refusingLayers || write.size() > roomForLayers())
                && write.retentionClass() instanceof RetentionClass.Checkpoint) {
            throw new IOException("it takes no checkpoint");
        }
        byte[] draft = write.offset() == 0 ? new byte[write.size()] : drafts.remove(write.upload());
        if (draft == null) {
            throw new IllegalStateException("a piece of blob " + write.sha256() + " came out of turn");
        }
        SharedBytes piece = write.piece();
        System.arraycopy(piece.array(), piece.start(), draft, write.offset(), piece.length());
        if (write.offset() + piece.length() < write.size()) {
            drafts.put(write.upload(), draft);
            return;
        }
        disk.blobs.put(new ModelDisk.Copy(write.sha256(), write.retentionClass()), draft);
        if (write.retentionClass() instanceof RetentionClass.Durable) {
            writtenMs.put(write.sha256(), nowMs());
            onDurableSynced.accept(write.sha256());
        }
    }

    @Override
    public long freeBytes() {
        return Long.MAX_VALUE;
    }

    @Override
    public long roomForLayers() {
        return disk.mostLayerBytes == Long.MAX_VALUE ? Long.MAX_VALUE : disk.mostLayerBytes - disk.layerBytes();
    }

    @Override
    public void markAsLayer(String sha256) {
        disk.repairedLayers.add(sha256);
    }

    @Override
    public byte @Nullable [] read(String sha256, int size, int offset) {
        return find(sha256)
                .map(whole -> Arrays.copyOfRange(whole, offset, Math.min(size, offset + BlobRequest.PIECE_BYTES)))
                .orElse(null);
    }

    @Override
    public boolean verify(String sha256) {
        return find(sha256).isPresent();
    }

    @Override
    public boolean hold(String sha256, int size, long readWithinMs) {
        if (disk.hasDurable(sha256)) {
            writtenMs.put(sha256, Math.max(stamped(sha256).writtenMs() + 1, nowMs()));
        }
        return disk.hasDurable(sha256) && !disk.denying;
    }

    @Override
    public BlobAnswer.Stock stock(String after, int most) {
        List<DurableCopy> durable = new ArrayList<>();
        Set<Long> runs = new TreeSet<>();
        for (ModelDisk.Copy copy : disk.blobs.keySet()) {
            switch (copy.retentionClass()) {
                case RetentionClass.Durable _ -> durable.add(stamped(copy.sha256()));
                case RetentionClass.Checkpoint checkpoint -> runs.add(checkpoint.run());
            }
        }
        List<DurableCopy> page = durable.stream()
                .filter(copy -> copy.sha256().compareTo(after) > 0)
                .sorted(Comparator.comparing(DurableCopy::sha256))
                .limit(most)
                .toList();
        String last = page.size() < most ? null : page.getLast().sha256();
        Set<String> repaired = page.stream()
                .map(DurableCopy::sha256)
                .filter(disk.repairedLayers::contains)
                .collect(Collectors.toSet());
        return new BlobAnswer.Stock(page, Set.of(), repaired, List.copyOf(runs), nowMs(), last);
    }

    /** The model has no time of day. */
    @Override
    public Duration ageOfInherited(String sha256) {
        return Duration.ZERO;
    }

    @Override
    public void retainCheckpoints(long run, Retention retention) {
        disk.blobs
                .keySet()
                .removeIf(copy -> copy.retentionClass() instanceof RetentionClass.Checkpoint(long of, int epoch)
                        && of == run
                        && !retention.keeps(epoch, copy.sha256()));
    }

    @Override
    public void dropCheckpoints(long run) {
        retainCheckpoints(run, new Retention(Integer.MAX_VALUE, new long[0]));
    }

    @Override
    public void dropUnlessRewritten(DurableCopy orphan) {
        if (stamped(orphan.sha256()).equals(orphan)) {
            disk.blobs.remove(new ModelDisk.Copy(orphan.sha256(), new RetentionClass.Durable()));
            disk.repairedLayers.remove(orphan.sha256());
        }
    }

    /** Drafts are in memory, and go with their process. */
    @Override
    public void dropAbandonedUploads() {}

    @Override
    public void close() {}

    private Optional<byte[]> find(String sha256) {
        byte[] durable = disk.blobs.get(new ModelDisk.Copy(sha256, new RetentionClass.Durable()));
        return durable != null
                ? Optional.of(durable)
                : disk.blobs.entrySet().stream()
                        .filter(copy -> copy.getKey().sha256().equals(sha256))
                        .map(Map.Entry::getValue)
                        .findFirst();
    }

    private DurableCopy stamped(String sha256) {
        return new DurableCopy(sha256, writtenMs.getOrDefault(sha256, openedMs));
    }

    private long nowMs() {
        return clock.nanoTime() / Timeline.MS;
    }
}
