package idem.cluster.store;

import idem.cluster.net.DistinctLog;
import idem.cluster.net.Service;
import idem.cluster.net.Transport;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Blobs;
import idem.engine.ports.Retention;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's disk, served to the cluster, and the node's way to everyone else's. No method but {@link #open} blocks. */
public final class BlobStore implements AutoCloseable {
    /** Left free for the node's own records, which share the disk. */
    static final long HEADROOM_BYTES = 32 << 20;

    /** Bounds the memory in flight, and leaves the disks room for results, which don't wait their turn. */
    private static final int CHECKPOINTS_AT_ONCE = 8;

    private final int id;
    private final Disks disks;
    private final Operations operations = new Operations();
    private final Spread spread;
    private final DiskService service;
    private final Thread scrubber;
    private final DistinctLog log = new DistinctLog();
    private final Semaphore checkpointTurns = new Semaphore(CHECKPOINTS_AT_ONCE, true);
    private final Map<Long, RunBlobs> runs = new ConcurrentHashMap<>();

    private BlobStore(BlobFolder folder, ResultNames names, int id, Disks disks, Duration betweenLayerScrubs) {
        this.id = id;
        this.disks = disks;
        spread = new Spread(disks, id, operations);
        service = new DiskService(id, folder, names, disks, spread, operations);
        scrubber = Thread.ofPlatform().name("idem-scrub").daemon().start(new Scrubber(folder));
        var _ = operations.start(() -> scrubLayersUntilClosed(betweenLayerScrubs));
    }

    /** Opens or creates the blobs of disk {@code id} in {@code folder}, and starts answering for them. */
    public static BlobStore open(Path folder, ResultNames names, int id, Transport transport, DiskDirectory directory)
            throws IOException {
        return open(folder, names, id, transport, directory, Scrubber.BETWEEN_PASSES);
    }

    static BlobStore open(
            Path folder,
            ResultNames names,
            int id,
            Transport transport,
            DiskDirectory directory,
            Duration betweenLayerScrubs)
            throws IOException {
        BlobStore store = new BlobStore(
                new BlobFolder(folder, System::nanoTime),
                names,
                id,
                new Disks(transport, directory),
                betweenLayerScrubs);
        transport.onRequest(Service.BLOBS, store.service);
        return store;
    }

    /** Says whether a disk with this much free space takes next to nothing. */
    public static boolean isFull(long freeBytes) {
        return freeBytes < HEADROOM_BYTES + BlobRequest.PIECE_BYTES;
    }

    public Blobs forRun(long run) {
        return runs.computeIfAbsent(run, RunBlobs::new);
    }

    /** Tells the store a run's identity, with which it labels the results that it is given for that run. */
    public void identify(long run, String identity) {
        runs.computeIfAbsent(run, RunBlobs::new).identity = identity;
    }

    /** Says that every node will want this blob, so that {@link Blobs#get} takes it from a neighbour. */
    public void spread(BlobRef blob) {
        var _ = spread.fetch(blob);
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
        scrubber.interrupt();
        runs.values().forEach(blobs -> blobs.underWay.close());
        operations.close();
        service.close();
    }

    private Void scrubLayersUntilClosed(Duration betweenPasses) throws InterruptedException, ExecutionException {
        while (true) {
            Thread.sleep(betweenPasses);
            for (RunBlobs run : runs.values()) {
                run.layers.pass();
            }
        }
    }

    private BlobRef storeInTurn(Put checkpoint) throws InterruptedException {
        checkpointTurns.acquire();
        try {
            return checkpoint.awaitQuorum(log);
        } finally {
            checkpointTurns.release();
        }
    }

    /** The same few disks every time, which keeps connections few, and on other machines, which outlive this one. */
    private List<Disk> neighbours() {
        return disks.around(id);
    }

    private final class RunBlobs implements Blobs {
        private final long run;
        private final Operations underWay = new Operations();
        private final Restarts restarts = new Restarts(disks.directory());
        private final LayerScrubber layers = new LayerScrubber(disks);
        private final Headway headway = new Headway(disks.window());
        /** Checkpoints whose trailing copy was never confirmed. */
        private final Set<BlobRef> shortOfCopies = ConcurrentHashMap.newKeySet();

        private volatile @Nullable String identity;

        RunBlobs(long run) {
            this.run = run;
        }

        @Override
        public CompletableFuture<BlobRef> putCheckpoint(int epoch, byte[] content) {
            return underWay.start(() -> {
                Put put = new Put(
                        disks, Content.of(new Shelf.Checkpoint(run, epoch), content), BlobStore.this::neighbours);
                BlobRef blob = storeInTurn(put);
                var _ = underWay.start(() -> put.awaitAll(blob) ? shortOfCopies.remove(blob) : shortOfCopies.add(blob));
                return blob;
            });
        }

        @Override
        public CompletableFuture<BlobRef> putLasting(byte[] content) {
            return put(() -> Content.of(new Shelf.Lasting(), content));
        }

        @Override
        public CompletableFuture<BlobRef> putResult(String name, byte[] content) {
            return put(() -> Content.ofResult(new ResultLabel(run, Objects.requireNonNull(identity), name), content));
        }

        @Override
        public CompletableFuture<byte[]> get(BlobRef blob) {
            return underWay.start(() -> {
                byte[] relayed = spread.await(blob);
                return relayed != null ? relayed : new Get(disks, blob, headway).await();
            });
        }

        @Override
        public long fetchedBytes() {
            return headway.bytes();
        }

        @Override
        public boolean isFullyHeld(int epoch, BlobRef checkpoint) {
            return layers.seemsSound(epoch, checkpoint)
                    && !shortOfCopies.contains(checkpoint)
                    && restarts.noneSince(epoch, checkpoint.holders())
                    && disks.liveMachines(checkpoint.holders()) >= disks.reachableCopies()
                    && !disks.canMoveOffDraining(checkpoint.holders());
        }

        @Override
        public void retainCheckpoints(Retention retention) {
            if (retention.openEpoch() > Retention.EVERYTHING.openEpoch()) {
                restarts.epochOpened(retention.openEpoch());
                layers.epochOpened(retention.openEpoch());
            }
            service.retainCheckpoints(run, retention);
        }

        /** Makes the content on the operation's thread, since that hashes it. */
        private CompletableFuture<BlobRef> put(Supplier<Content> content) {
            return underWay.start(() -> new Put(disks, content.get(), BlobStore.this::neighbours).awaitQuorum(log));
        }
    }
}
