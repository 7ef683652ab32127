package idem.cluster.store;

import idem.cluster.time.Loop;
import idem.cluster.time.Tasks;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.DistinctLog;
import idem.cluster.transport.Peer;
import idem.cluster.transport.RequestFailedException;
import idem.cluster.transport.RequestHandler;
import idem.cluster.transport.RunSerial;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Retention;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers requests for this node's disk.  */
final class DiskService implements RequestHandler {

    /** A repair that waited longer for its turn would have too little of its time left. The leader asks again. */
    private static final Duration REPAIR_PATIENCE = Timeouts.ANSWER;

    /** A repair has its whole blob in the heap, so a larger one goes alone. */
    private static final int REPAIRS_IN_HEAP_BYTES = 16 << 20;

    /** A layer that took more of the heap could fail the run that it is meant to help. */
    private static final long LARGEST_LAYER_BYTES = Runtime.getRuntime().maxMemory() / 16;

    /** A disk that is sent nothing more can't show that it has mended, so an older failure is not held against it. */
    private static final Duration REFUSAL_COUNTS = Duration.ofMinutes(1);

    static final int COPIES_PER_PAGE = 10_000;

    private static final BlobAnswer DONE = new BlobAnswer.Done();

    private interface DiskStep {
        void run() throws IOException;
    }

    private final int id;
    private final Volume volume;
    private final ResultNames names;
    private final Disks disks;
    private final BroadcastTree spread;
    private final Operations operations;
    private final PendingWrites writes;
    private final AsyncSemaphore heapForRepairs = new AsyncSemaphore(REPAIRS_IN_HEAP_BYTES);
    private final Map<BlobRef, CompletableFuture<BlobAnswer>> repairs = new ConcurrentHashMap<>();
    private final DistinctLog log = new DistinctLog();
    /** When it last failed to store a blob, unless it has stored one since. */
    private volatile @Nullable Long refusedNs;

    private volatile boolean isWorkers;

    DiskService(int id, Volume volume, ResultNames names, Disks disks, BroadcastTree spread, Operations operations) {
        this.id = id;
        this.volume = volume;
        this.names = names;
        this.disks = disks;
        this.spread = spread;
        this.operations = operations;
        writes = new PendingWrites(disks.loop()::nanoTime);
    }

    @Override
    public CompletableFuture<byte[]> answer(Peer from, byte[] body) {
        return CompletableFuture.completedFuture(body)
                .thenComposeAsync(bytes -> serve(from, requestIn(bytes)), volume.io())
                .thenApply(Disks.ANSWERS::encode);
    }

    /** See {@link PendingWrites#overdue}. */
    CompletableFuture<?> overdueWrites() {
        return writes.overdue();
    }

    boolean isUnwritable() {
        Long sinceNs = refusedNs;
        return sinceNs != null && disks.loop().nanoTime() - sinceNs < REFUSAL_COUNTS.toNanos();
    }

    void markAsWorkers() {
        isWorkers = true;
    }

    void retainCheckpoints(long run, Retention retention) {
        var _ = change(() -> volume.retainCheckpoints(run, retention));
    }

    void dropCheckpoints(long run) {
        var _ = change(() -> volume.dropCheckpoints(run));
    }

    private BlobRequest requestIn(byte[] body) {
        BlobRequest.Addressed addressed = Disks.REQUESTS.decode(body);
        if (addressed.disk() != id) {
            throw new IllegalStateException("this node has disk " + id + ", not " + addressed.disk());
        }
        return addressed.request();
    }

    /** May block on the disk. */
    private CompletableFuture<BlobAnswer> serve(Peer from, BlobRequest request) {
        if (request.isLeadersOrder() && !from.principal().mayLead() && !isWorkers) {
            return CompletableFuture.failedFuture(
                    new RequestFailedException("only a server may have this disk delete or confirm blobs"));
        }
        return switch (request) {
            case BlobRequest.Write write -> write(write, from.principal().isNode());
            case BlobRequest.Read(String sha256, int size, int offset, int mostBytes) ->
                onDisk(() -> {
                    byte[] piece = volume.read(sha256, size, offset);
                    return piece == null
                            ? new BlobAnswer.Missing()
                            : new BlobAnswer.Piece(piece.length > mostBytes ? Arrays.copyOf(piece, mostBytes) : piece);
                });
            case BlobRequest.Relay(BlobRef blob, int offset) ->
                spread.fetch(blob).thenApply(content -> new BlobAnswer.Piece(Content.pieceAt(content, offset)));
            case BlobRequest.Verify(String sha256) ->
                mayWrite(() -> volume.verify(sha256) ? DONE : new BlobAnswer.Missing());
            case BlobRequest.Replicate(BlobRef blob, long keepFreeBytes) ->
                keepFreeBytes > 0 && volume.freeBytes() - blob.size() < keepFreeBytes
                        ? CompletableFuture.completedFuture(new BlobAnswer.Declined())
                        : replicate(blob);
            case BlobRequest.ReplicateLayer(BlobRef layer) ->
                layer.size() > LARGEST_LAYER_BYTES || volume.roomForLayers() - layer.size() < BlobStore.HEADROOM_BYTES
                        ? CompletableFuture.completedFuture(new BlobAnswer.Declined())
                        : replicateLayer(layer);
            case BlobRequest.Hold(List<BlobRef> blobs, long readWithinMs) -> onDisk(() -> holdAll(blobs, readWithinMs));
            case BlobRequest.Confirm(long run, String identity, RunSerial serial, List<SavedResult> results) ->
                change(() -> timed(0, () -> names.confirm(run, identity, serial, results)));
            case BlobRequest.Survey(String after) -> onDisk(() -> scan(after));
            case BlobRequest.Collect collect -> change(() -> collect(collect));
            case BlobRequest.Trim(List<DurableCopy> surplus) ->
                change(() -> {
                    for (DurableCopy copy : surplus) {
                        volume.dropUnlessRewritten(copy);
                    }
                });
        };
    }

    /** A disk that may hold a forgotten run gives its operator the whole wait, from the start of its node. */
    private BlobAnswer scan(String after) throws IOException {
        BlobAnswer.Stock page = volume.stock(after, COPIES_PER_PAGE);
        if (!names.isReconciled()) {
            return page;
        }
        return page.ofReconciledDisk(
                isUnwritable() || volume.freeBytes() <= BlobStore.HEADROOM_BYTES,
                page.durable().stream()
                        .map(DurableCopy::sha256)
                        .filter(sha256 -> !names.names(sha256)
                                && volume.ageOfInherited(sha256).compareTo(Collector.ORPHAN_AGE) > 0)
                        .collect(Collectors.toSet()));
    }

    /** A result's name is synced beside its bytes, and not after them, so that it is saved no later. */
    private CompletableFuture<BlobAnswer> write(BlobRequest.Write write, boolean isFromNode) {
        CompletableFuture<BlobAnswer> written = change(() -> store(write, isFromNode));
        ResultLabel label = write.label();
        return label == null
                ? written
                : change(() -> timed(0, () -> names.label(label, new BlobRef(write.sha256(), write.size(), List.of()))))
                        .thenCombine(written, (named, stored) -> named.equals(DONE) ? stored : named);
    }

    private CompletableFuture<BlobAnswer> replicateLayer(BlobRef layer) {
        return replicate(layer)
                .thenCompose(answer -> answer.equals(DONE)
                        ? change(() -> volume.markAsLayer(layer.sha256()))
                        : CompletableFuture.completedFuture(answer));
    }

    /** The leader asks again for a copy that is slow to come. */
    private CompletableFuture<BlobAnswer> replicate(BlobRef blob) {
        CompletableFuture<BlobAnswer> repair = repairs.computeIfAbsent(blob, this::copy);
        return repair.whenComplete((_, _) -> repairs.remove(blob, repair));
    }

    private CompletableFuture<BlobAnswer> copy(BlobRef blob) {
        var ended = new CompletableFuture<Void>();
        CompletableFuture<byte[]> fetched = operations.start(get -> fetchInTurn(get, blob, ended));
        return fetched.thenCompose(bytes -> change(() -> {
                    Content content = new Content(new RetentionClass.Durable(), blob.sha256(), bytes, null);
                    for (BlobRequest.Write write :
                            content.writes(disks.loop().random().nextLong())) {
                        store(write, true);
                    }
                }))
                .whenComplete((_, _) -> ended.complete(null));
    }

    /** The blob keeps its room in the heap until the whole repair has ended. */
    private void fetchInTurn(Operation<byte[]> get, BlobRef blob, CompletableFuture<Void> ended) {
        var progress = new FetchProgress(disks.window());
        failOnceStalled(get, blob, progress, Duration.ZERO);
        AsyncSemaphore.Turn room = heapForRepairs.take(Math.min(blob.size(), REPAIRS_IN_HEAP_BYTES));
        var _ = ended.thenRunAsync(room::end, disks.loop());
        Loop.Timer patience = get.after(
                REPAIR_PATIENCE,
                () -> get.result.completeExceptionally(
                        new TimeoutException("disk " + id + " is busy with other repairs")));
        get.when(room.granted, _ -> {
            AsyncSemaphore.Turn turn = disks.window().beginRepair(blob.size());
            get.atEnd(turn::end);
            get.when(turn.granted, _ -> {
                patience.cancel();
                Get.startRepair(get, disks, blob, progress);
            });
        });
    }

    /** A stalled repair keeps others from their turn, so it waits long only for a live holder that has yet to answer. */
    private void failOnceStalled(Operation<byte[]> get, BlobRef blob, FetchProgress progress, Duration waited) {
        long bytesBefore = progress.bytes();
        Duration step = Repairer.timeToCopy(blob);
        Loop.Timer check = get.after(step, () -> {
            boolean mayStillCome = progress.awaitsAnyOf(disks::isLive);
            if (progress.bytes() > bytesBefore) {
                failOnceStalled(get, blob, progress, Duration.ZERO);
            } else if (mayStillCome && waited.plus(step).compareTo(Disks.LONG_TIMEOUT) < 0) {
                failOnceStalled(get, blob, progress, waited.plus(step));
            } else {
                get.result.completeExceptionally(
                        new TimeoutException("no more of blob " + blob.sha256() + " is coming"));
            }
        });
        get.atEnd(check::cancel);
    }

    private BlobAnswer holdAll(List<BlobRef> blobs, long readWithinMs) {
        Set<String> denied = blobs.stream()
                .filter(blob -> !hold(blob, readWithinMs))
                .map(BlobRef::sha256)
                .collect(Collectors.toSet());
        return new BlobAnswer.Held(blobs.stream()
                .map(BlobRef::sha256)
                .filter(sha256 -> !denied.contains(sha256))
                .toList());
    }

    private boolean hold(BlobRef blob, long readWithinMs) {
        try {
            return volume.hold(blob.sha256(), blob.size(), readWithinMs);
        } catch (IOException e) {
            log.report("a blob could not be read; check this node's disk: " + e.getMessage());
            return false;
        }
    }

    private void collect(BlobRequest.Collect collect) throws IOException {
        for (long run : collect.endedRuns()) {
            volume.dropCheckpoints(run);
        }
        for (DurableCopy orphan : collect.orphans()) {
            // A leader that was restored from a backup takes the results of later runs for garbage.
            if (!names.names(orphan.sha256()) && !(collect.sparesStarts() && names.startsRun(orphan.sha256()))) {
                volume.dropUnlessRewritten(orphan);
            }
        }
    }

    private void store(BlobRequest.Write piece, boolean isFromNode) throws IOException {
        try {
            timed(piece.size(), () -> volume.write(piece));
        } catch (IOException e) {
            if (e instanceof WrongHashException && !isFromNode) {
                throw new IllegalArgumentException("the upload does not have the hash " + piece.sha256(), e);
            }
            refusedNs = disks.loop().nanoTime();
            throw e;
        }
        if (piece.offset() + piece.piece().length() == piece.size()) {
            refusedNs = null;
        }
    }

    private void timed(long bytes, DiskStep step) throws IOException {
        PendingWrites.Write write = writes.begin(bytes);
        try {
            step.run();
        } finally {
            writes.end(write);
        }
    }

    private CompletableFuture<BlobAnswer> change(DiskStep step) {
        return mayWrite(() -> {
            step.run();
            return DONE;
        });
    }

    private CompletableFuture<BlobAnswer> mayWrite(Callable<BlobAnswer> step) {
        return onDisk(() -> {
            try {
                return step.call();
            } catch (IOException e) {
                log.report("disk " + id + " can't be written: " + e.getMessage());
                return new BlobAnswer.Unwritable(String.valueOf(e.getMessage()));
            }
        });
    }

    private CompletableFuture<BlobAnswer> onDisk(Callable<BlobAnswer> step) {
        return Tasks.call(step, volume.io());
    }
}
