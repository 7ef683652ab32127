package idem.cluster.store;

import idem.cluster.time.Loop;
import idem.cluster.transport.DistinctLog;
import idem.cluster.transport.RunSerial;
import idem.cluster.transport.Service;
import idem.cluster.transport.Transport;
import idem.engine.checkpoint.Bundler;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Blobs;
import idem.engine.ports.PackedResult;
import idem.engine.ports.Retention;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's disk, served to the cluster, and the node's way to everyone else's. It is thread-safe, and never blocks. */
public final class BlobStore implements AutoCloseable {
    /** Left free for the node's own records, which share the disk. */
    static final long HEADROOM_BYTES = 32 << 20;

    /** Bounds the memory in flight, and leaves the disks room for results, which don't wait their turn. */
    private static final int CHECKPOINTS_AT_ONCE = 8;

    private final int id;
    private final Disks disks;
    private final Operations operations;
    private final Volume volume;
    private final Duration betweenLayerScrubs;
    private final BroadcastTree spread;
    private final DiskService service;

    private final DistinctLog log = new DistinctLog();
    private final AsyncSemaphore checkpointTurns = new AsyncSemaphore(CHECKPOINTS_AT_ONCE);
    private final Map<Long, RunBlobs> runs = new ConcurrentHashMap<>();
    private final Map<Operation<BlobRef>, String> shortages = new ConcurrentHashMap<>();

    /** It belongs to the store's loop. */
    private int layersPut;

    /** Starts answering for disk {@code id}, whose volume it closes in the end. */
    public BlobStore(
            Volume volume, ResultNames names, int id, Transport transport, DiskDirectory directory, Loop loop) {
        this(volume, names, id, transport, new Disks(transport, directory, loop), Scrubber.BETWEEN_PASSES);
    }

    BlobStore(Volume volume, ResultNames names, int id, Transport transport, Disks disks, Duration betweenLayerScrubs) {
        this.id = id;
        this.volume = volume;
        this.disks = disks;
        this.betweenLayerScrubs = betweenLayerScrubs;
        operations = new Operations(disks.loop());
        spread = new BroadcastTree(disks, id, operations);
        service = new DiskService(id, volume, names, disks, spread, operations);
        operations.keepUp("the check of this node's blobs", scrub -> new Scrubber(scrub, volume, disks.loop()));
        transport.onRequest(Service.BLOBS, service);
    }

    /** Says whether a disk with this much free space takes next to nothing. */
    public static boolean isFull(long freeBytes) {
        return freeBytes < HEADROOM_BYTES + BlobRequest.PIECE_BYTES;
    }

    /** Says that the disk holds only what can be computed again, so that the leader's orders may reach it by way of workers. */
    public void markAsWorkers() {
        service.markAsWorkers();
    }

    public Blobs forRun(long run) {
        return runs.computeIfAbsent(run, RunBlobs::new);
    }

    /** Tells the store a run's identity, with which it labels the results that it is given for that run. */
    public void identify(long run, String identity, RunSerial serial) {
        runs.computeIfAbsent(run, RunBlobs::new).labelOf =
                name -> Optional.of(new ResultLabel(run, identity, serial, name));
    }

    /** Tells the store that a run is a twin. What that publishes is no result, so no index is to list it, and no disk to keep it. */
    public void identifyAsTwin(long run) {
        runs.computeIfAbsent(run, RunBlobs::new).labelOf = _ -> Optional.empty();
    }

    /** Fetches a blob that is not yet any run's, as {@link Blobs#get} does. */
    public CompletableFuture<byte[]> get(BlobRef blob) {
        return operations.start(get -> Get.start(get, disks, blob));
    }

    /** Says that every node will want this blob, so that {@link Blobs#get} takes it from a neighbour. */
    public void spread(BlobRef blob) {
        var _ = spread.fetch(blob);
    }

    /** Says why, if something that a run stores from here waits because too many disks refuse it. */
    public Optional<String> shortage() {
        return shortages.values().stream().findAny();
    }

    /** Says whether this disk has lately failed to store a blob, and has stored none since. */
    public boolean isUnwritable() {
        return service.isUnwritable();
    }

    /** Completes once the writes to this disk have ended that are taking too long by now. */
    public CompletableFuture<?> overdueWrites() {
        return service.overdueWrites();
    }

    /** Cancels a run's operations and deletes its checkpoints from this disk. The run must have ended for good. */
    public void endRun(long run) {
        RunBlobs blobs = runs.remove(run);
        if (blobs != null) {
            blobs.underWay.close();
        }
        service.dropCheckpoints(run);
    }

    @Override
    public void close() {

        runs.values().forEach(blobs -> blobs.underWay.close());
        operations.close();
        volume.close();
    }

    /** A run that has begun outlasts full disks. */
    private Put put(Operation<BlobRef> put, Content content) {
        return new Put(put, disks, content, BlobClient.Route.DIRECT, candidatesFor(content), why -> {
            log.report("a run is waiting: " + why);
            shortages.put(put, why);
            put.atEnd(() -> shortages.remove(put));
        });
    }

    /** The same few disks every time, which keeps connections few, and on other machines, which outlive this one. */
    private Supplier<List<Disk>> candidatesFor(Content content) {
        if (content.retentionClass() instanceof RetentionClass.Checkpoint) {
            int turn = layersPut++;
            return () -> disks.forCheckpoint(id, turn);
        }
        return () -> disks.around(id);
    }

    private final class RunBlobs implements Blobs {
        private final long run;
        private final Operations underWay = new Operations(disks.loop());
        private final DiskRestarts restarts = new DiskRestarts(disks.directory());
        private final LayerScrubber layers = new LayerScrubber(disks);
        private final FetchProgress fetchProgress = new FetchProgress(disks.window());
        /** Checkpoints whose trailing copy was never confirmed. */
        private final Set<BlobRef> shortOfCopies = ConcurrentHashMap.newKeySet();

        private final AtomicLong trailingBytes = new AtomicLong();
        private volatile @Nullable Function<String, Optional<ResultLabel>> labelOf;

        RunBlobs(long run) {
            this.run = run;
            underWay.keepUp("the check of a run's checkpoints", scrub -> layers.scrub(scrub, betweenLayerScrubs));
        }

        @Override
        public CompletableFuture<BlobRef> putCheckpoint(int epoch, byte[] content) {
            return underWay.start(put -> put.when(
                    disks.loop().offload(() -> Content.of(new RetentionClass.Checkpoint(run, epoch), content)),
                    hashed -> checkpointTurns.admit(put, 1, () -> {
                        Put copies = put(put, hashed);
                        var _ = copies.fullyHeld().thenAcceptBoth(put.result, this::noteCopies);
                        if (Bundler.isStoredAlone(content.length)) {
                            var _ = put.result.thenRun(() -> countWhileTrailing(copies, content.length));
                        }
                    })));
        }

        @Override
        public CompletableFuture<BlobRef> putDurable(byte[] content) {
            return putAtOnce(() -> Content.of(new RetentionClass.Durable(), content));
        }

        @Override
        public CompletableFuture<BlobRef> putResult(String name, byte[] content) {
            return putAtOnce(() ->
                    Content.ofResult(Objects.requireNonNull(labelOf).apply(name).orElse(null), content));
        }

        @Override
        public CompletableFuture<BlobRef> putPack(List<PackedResult> results, byte[] content) {
            return putAtOnce(() -> Content.ofResult(
                    Objects.requireNonNull(labelOf)
                            .apply(results.getFirst().name())
                            .map(label -> label.ofPack(results))
                            .orElse(null),
                    content));
        }

        @Override
        public CompletableFuture<byte[]> get(BlobRef blob) {
            return underWay.start(get -> get.when(
                    spread.await(blob),
                    relayed -> relayed.ifPresentOrElse(
                            get.result::complete, () -> Get.start(get, disks, blob, fetchProgress))));
        }

        @Override
        public void doubtHoldersOf(List<BlobRef> blobs) {
            new Holders(disks).shunThoseWithout(blobs);
        }

        @Override
        public int uploadsPerResult() {
            return Math.max(Blobs.super.uploadsPerResult(), disks.policy().mostCopies() - 1);
        }

        @Override
        public long fetchedBytes() {
            return fetchProgress.bytes();
        }

        @Override
        public long trailingBytes() {
            return trailingBytes.get();
        }

        @Override
        public boolean isFullyHeld(int epoch, BlobRef checkpoint) {
            return layers.seemsSound(epoch, checkpoint)
                    && !shortOfCopies.contains(checkpoint)
                    && restarts.noneSince(epoch, checkpoint.holders())
                    && !disks.policy().wouldImproveCheckpoint(checkpoint.holders());
        }

        @Override
        public void retainCheckpoints(Retention retention) {
            restarts.epochOpened(retention.openEpoch());
            layers.epochOpened();
            service.retainCheckpoints(run, retention);
        }

        /** Makes the content off the loop, since that hashes it. */
        private CompletableFuture<BlobRef> putAtOnce(Callable<Content> content) {
            return underWay.start(put -> put.when(disks.loop().offload(content), hashed -> put(put, hashed)));
        }

        /** Further checkpoints may wait for this count to fall, so a disk that has stalled must not keep it up. */
        private void countWhileTrailing(Put copies, int bytes) {
            trailingBytes.addAndGet(bytes);
            copies.whenAtRest(() -> trailingBytes.addAndGet(-bytes));
        }

        private void noteCopies(boolean all, BlobRef blob) {
            var _ = all ? shortOfCopies.remove(blob) : shortOfCopies.add(blob);
        }
    }
}
