package idem.cluster.store;

import idem.cluster.net.DistinctLog;
import idem.cluster.net.Peer;
import idem.cluster.net.RequestHandler;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Retention;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Answers requests for this node's disk. All I/O runs on threads of its own, which end when they are idle. */
final class DiskService implements RequestHandler, AutoCloseable {
    /** A small heap means many nodes on this machine, which limits the threads of all of them together. */
    private static final int THREADS = Math.clamp(Runtime.getRuntime().maxMemory() >> 25, 2, 16);

    /** A repair that waited longer for its turn would have too little of its time left. The leader asks again. */
    private static final Duration REPAIR_PATIENCE = Duration.ofSeconds(2);

    private static final BlobAnswer DONE = new BlobAnswer.Done();

    private interface DiskStep {
        void run() throws IOException;
    }

    private final int id;
    private final BlobFolder folder;
    private final ResultNames names;
    private final Disks disks;
    private final Spread spread;
    private final Operations operations;
    private final DistinctLog log = new DistinctLog();
    private final ThreadPoolExecutor io = new ThreadPoolExecutor(
            THREADS,
            THREADS,
            5,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("idem-disk-", 0).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    DiskService(int id, BlobFolder folder, ResultNames names, Disks disks, Spread spread, Operations operations) {
        this.id = id;
        this.folder = folder;
        this.names = names;
        this.disks = disks;
        this.spread = spread;
        this.operations = operations;
        io.allowCoreThreadTimeOut(true);
    }

    @Override
    public CompletableFuture<byte[]> answer(Peer from, byte[] body) {
        return CompletableFuture.supplyAsync(() -> Disks.REQUESTS.decode(body), io)
                .thenCompose(addressed -> {
                    if (addressed.disk() != id) {
                        throw new IllegalStateException("this node has disk " + id + ", not " + addressed.disk());
                    }
                    return serve(addressed.request());
                })
                .thenApply(Disks.ANSWERS::encode);
    }

    void retainCheckpoints(long run, Retention retention) {
        var _ = change(() -> folder.retainCheckpoints(run, retention));
    }

    void dropCheckpoints(long run) {
        var _ = change(() -> folder.dropCheckpoints(run));
    }

    private CompletableFuture<BlobAnswer> serve(BlobRequest request) {
        return switch (request) {
            case BlobRequest.Write write -> write(write);
            case BlobRequest.Read(String sha256, int size, int offset) ->
                onDisk(() -> {
                    byte[] piece = folder.read(sha256, size, offset);
                    return piece == null ? new BlobAnswer.Missing() : new BlobAnswer.Piece(piece);
                });
            case BlobRequest.Relay(BlobRef blob, int offset) ->
                spread.fetch(blob).thenApply(content -> new BlobAnswer.Piece(Content.pieceAt(content, offset)));
            case BlobRequest.Verify(String sha256) ->
                mayWrite(() -> folder.verify(sha256) ? DONE : new BlobAnswer.Missing());
            case BlobRequest.Replicate(BlobRef blob) -> replicate(blob);
            case BlobRequest.Survey _ -> onDisk(folder::stock);
            case BlobRequest.Collect collect -> change(() -> collect(collect));
        };
    }

    /** A result's name is synced beside its bytes, and not after them, so that it is saved no later. */
    private CompletableFuture<BlobAnswer> write(BlobRequest.Write write) {
        CompletableFuture<BlobAnswer> written = change(() -> folder.write(write));
        ResultLabel label = write.label();
        return label == null
                ? written
                : change(() -> names.label(label, new BlobRef(write.sha256(), write.size(), List.of())))
                        .thenCombine(written, (named, stored) -> named.equals(DONE) ? stored : named);
    }

    private CompletableFuture<BlobAnswer> replicate(BlobRef blob) {
        return operations
                .start(() -> fetchInTurn(blob))
                .orTimeout(Repairer.timeToCopy(blob).toMillis(), TimeUnit.MILLISECONDS)
                .thenCompose(bytes -> change(() -> {
                    for (BlobRequest.Write write :
                            new Content(new Shelf.Lasting(), blob.sha256(), bytes, null).writes()) {
                        folder.write(write);
                    }
                }));
    }

    private byte[] fetchInTurn(BlobRef blob) throws InterruptedException, TimeoutException {
        if (!disks.window().tryBeginRepair(blob.size(), REPAIR_PATIENCE)) {
            throw new TimeoutException("disk " + id + " is busy with other repairs");
        }
        try {
            return new Get(disks, blob).await();
        } finally {
            disks.window().endRepair(blob.size());
        }
    }

    private void collect(BlobRequest.Collect collect) throws IOException {
        for (long run : collect.endedRuns()) {
            folder.dropCheckpoints(run);
        }
        for (LastingCopy orphan : collect.orphans()) {
            // A leader that was restored from a backup takes the results of later runs for garbage.
            if (!names.names(orphan.sha256())) {
                folder.dropUnlessRewritten(orphan);
            }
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
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return step.call();
                    } catch (Exception e) {
                        throw new CompletionException(e);
                    }
                },
                io);
    }

    /** Lets writes that have begun finish, so that the folder may be opened again or deleted. */
    @Override
    public void close() {
        io.getQueue().clear();
        io.close();
    }
}
