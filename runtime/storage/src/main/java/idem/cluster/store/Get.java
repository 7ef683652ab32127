package idem.cluster.store;

import idem.cluster.time.ChangingKeys;
import idem.cluster.time.Loop;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobGoneException;
import idem.engine.ports.BlobRef;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;

/**
 * Fetches one blob, until it has it or knows that it is gone.
 *
 * <p>Each piece is asked of the holder that gave the last. If no answer comes soon, the next holder is asked as well.
 * Once a holder has answered, several pieces are asked for at once. All of a process's fetches share one {@link FetchWindow}.
 */
final class Get {
    private static final int ROUNDS_PER_QUESTION = 4;

    /** Half of the widest window, so that a small fetch seldom waits behind a large one. */
    private static final int PIECES_AT_ONCE = 8;

    /** The first rank of the holders that are unlikely to answer. */
    private static final int SHUNNED = 3;

    private final Operation<byte[]> operation;
    private final Disks disks;
    private final Loop loop;
    private final BlobRef blob;
    private final byte[] content;
    private final List<Integer> holders;
    private final Set<Integer> withoutCopy = new HashSet<>();
    private final boolean isRepair;
    private final List<PieceSearch> searches = new ArrayList<>();
    private long nextOffset;
    private FetchProgress fetchProgress;
    private int attempts;

    /** How many questions in a row the control group has not answered in time. Each gives it longer for the next. */
    private int lookUpsMissed;

    private Get(Operation<byte[]> operation, Disks disks, BlobRef blob, FetchProgress fetchProgress, boolean isRepair) {
        this.isRepair = isRepair;
        this.operation = operation;
        this.disks = disks;
        this.blob = blob;
        this.fetchProgress = fetchProgress;
        loop = disks.loop();
        content = new byte[blob.size()];
        List<Integer> shuffled = new ArrayList<>(blob.holders());
        Collections.shuffle(shuffled, loop.random());
        holders =
                new ArrayList<>(ChangingKeys.sort(shuffled.stream(), this::rank).toList());
    }

    static void start(Operation<byte[]> operation, Disks disks, BlobRef blob) {
        start(operation, disks, blob, new FetchProgress(disks.window()));
    }

    static void start(Operation<byte[]> operation, Disks disks, BlobRef blob, FetchProgress fetchProgress) {
        new Get(operation, disks, blob, fetchProgress, false).begin();
    }

    /** Asks for one piece at a time. A fault brings many repairs, and they must leave the window to the fetches that a run waits for. */
    static void startRepair(Operation<byte[]> operation, Disks disks, BlobRef blob, FetchProgress progress) {
        new Get(operation, disks, blob, progress, true).begin();
    }

    /** Whoever waits for the blob goes on where it was hashed, and so keeps off the loop. */
    static void deliverIfSound(Operation<byte[]> get, Loop loop, BlobRef blob, byte[] content, Runnable otherwise) {
        get.when(
                loop.offload(() -> Sha256.of(content).equals(blob.sha256()) && get.result.complete(content)),
                _ -> otherwise.run());
    }

    private void begin() {
        operation.atEnd(() -> searches.forEach(search -> search.turn.end()));
        seekNextPiece();
    }

    private void seekNextPiece() {
        PieceSearch search = new PieceSearch((int) nextOffset);
        nextOffset += BlobRequest.PIECE_BYTES;
        searches.add(search);
        operation.when(search.turn.granted, _ -> search.beginRound());
    }

    private void got(PieceSearch search, byte[] piece) {
        System.arraycopy(piece, 0, content, search.offset, piece.length);
        fetchProgress.got(piece.length);
        searches.remove(search);
        if (isRepair) {
            nextOffset = (long) search.offset + piece.length;
        }
        while (nextOffset < content.length && searches.size() < (isRepair ? 1 : PIECES_AT_ONCE)) {
            seekNextPiece();
        }
        if (searches.isEmpty()) {
            deliverIfSound(operation, loop, blob, content, this::dropCorruptCopies);
        }
    }

    /** Has every holder check its copy, since the pieces may have come from several, and tries another one first. */
    private void dropCorruptCopies() {
        for (int id : holders) {
            Disk disk = disks.find(id);
            if (disk != null) {
                var _ = disks.ask(disk, new BlobRequest.Verify(blob.sha256()), Disks.LONG_TIMEOUT);
            }
        }
        Collections.rotate(holders, -1);
        if (++attempts >= holders.size()) {
            // A disk that can't delete its corrupt copy gives it for ever, and the caller must not wait on that.
            fetchProgress = new FetchProgress(disks.window());
        }
        nextOffset = 0;
        operation.after(Timeouts.RETRY, this::seekNextPiece);
    }

    private int rank(int id) {
        Disk disk = disks.find(id);
        if (disk == null || !disks.isLive(id)) {
            return SHUNNED + 1;
        }
        if (disks.isShunned(disk)) {
            return SHUNNED;
        }
        return disks.isOwn(disk) ? 0 : disks.isSpared(disk) || disks.directory().isBusyLeading(disk) ? 2 : 1;
    }

    /**
     * Yields true only if the control group answered, and there is no holder that has not been tried.
     *
     * @param allLost whether those that have been tried are without a copy
     */
    private CompletableFuture<Boolean> noOtherHolders(boolean allLost) {
        return loop.limit(disks.directory().holdersOf(blob.sha256()), Timeouts.ANSWER.multipliedBy(1L + lookUpsMissed))
                .whenCompleteAsync(
                        (_, failure) -> lookUpsMissed = failure instanceof TimeoutException ? lookUpsMissed + 1 : 0,
                        loop)
                .thenComposeAsync(
                        recorded -> {
                            boolean untried = holders.addAll(
                                    0,
                                    recorded.stream()
                                            .filter(id -> !holders.contains(id))
                                            .toList());
                            // Only a checkpoint that was never repaired has holders of its own and none on record.
                            return untried || !allLost || (recorded.isEmpty() && !holders.isEmpty())
                                    ? CompletableFuture.completedFuture(!untried)
                                    : isOnNoOtherDisk();
                        },
                        loop)
                .exceptionally(_ -> false);
    }

    /** A durable blob may lie on a disk that no record names, such as one that has lost its identity. */
    private CompletableFuture<Boolean> isOnNoOtherDisk() {
        List<Disk> others = disks.directory().live().stream()
                .filter(disk -> !holders.contains(disk.id()) && !withoutCopy.contains(disk.id()))
                .toList();
        CompletableFuture<?>[] answers = others.stream()
                .map(disk -> disks.ask(disk, new BlobRequest.Verify(blob.sha256()), Repairer.timeToCopy(blob))
                        .thenAcceptAsync(answer -> noteCopy(disk, answer), loop))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(answers)
                .thenApplyAsync(_ -> others.stream().map(Disk::id).allMatch(withoutCopy::contains), loop);
    }

    private void noteCopy(Disk disk, BlobAnswer answer) {
        if (answer instanceof BlobAnswer.Done) {
            holders.addFirst(disk.id());
        } else if (answer instanceof BlobAnswer.Missing) {
            withoutCopy.add(disk.id());
        }
    }

    /** Goes round the holders, again and again, until one gives a piece. */
    private final class PieceSearch {
        final AsyncSemaphore.Turn turn;
        private final int offset;
        private final int mostBytes = isRepair ? disks.window().repairPieceBytes() : BlobRequest.PIECE_BYTES;
        private final Queue<Integer> untried = new ArrayDeque<>();
        private final Set<Integer> pending = new HashSet<>();
        private final Set<Integer> away = new HashSet<>();
        /** The holders whose latest answer was that they have no copy. */
        private final Set<Integer> missing = new HashSet<>();

        private int rounds;
        private int awaited = -1;
        private Loop.Timer hedge = () -> {};
        private boolean found;

        PieceSearch(int offset) {
            this.offset = offset;
            turn = fetchProgress.enterWindow(Math.min(mostBytes, blob.size() - offset));
        }

        void beginRound() {
            if (!found) {
                // A fetch may have queued since before some holders failed, and must not wait for each of those.
                ChangingKeys.sort(holders.stream(), id -> rank(id) >= SHUNNED).forEach(untried::add);
                tryNextHolder();
            }
        }

        private void tryNextHolder() {
            awaited = -1;
            while (!untried.isEmpty()) {
                Disk disk = disks.find(untried.remove());
                if (disk != null) {
                    await(disk);
                    return;
                }
            }
            endRound();
        }

        private void await(Disk disk) {
            awaited = disk.id();
            if (hasReturned(disk.id())) {
                pending.remove(disk.id());
            }
            if (pending.add(disk.id())) {
                missing.remove(disk.id());
                ask(disk);
            }
            hedge = operation.after(Duration.ofNanos(disks.window().hedgeAfterNs()), () -> {
                disks.shun(disk);
                tryNextHolder();
            });
        }

        /** A question to a holder that was cut off is lost, and its call may take many seconds more to fail. */
        private boolean hasReturned(int id) {
            if (disks.isLive(id)) {
                return away.remove(id);
            }
            away.add(id);
            return false;
        }

        private void ask(Disk disk) {
            long askedNs = loop.nanoTime();
            CompletableFuture<BlobAnswer> asked = disks.ask(
                    disk, new BlobRequest.Read(blob.sha256(), blob.size(), offset, mostBytes), Disks.LONG_TIMEOUT);
            fetchProgress.asked(disk.id(), asked);
            var _ = asked.thenAcceptAsync(
                    answer -> {
                        if (answer instanceof BlobAnswer.Piece(byte[] bytes)) {
                            disks.window().arrived(bytes.length, loop.nanoTime() - askedNs);
                        }
                    },
                    loop);
            operation.when(asked, answer -> hear(disk.id(), answer));
        }

        private void hear(int id, BlobAnswer answer) {
            if (found) {
                return;
            }
            pending.remove(id);
            if (answer instanceof BlobAnswer.Piece(byte[] bytes)) {
                found = true;
                hedge.cancel();
                turn.end();
                Collections.rotate(holders, -holders.indexOf(id));
                got(this, bytes);
                return;
            }
            if (answer instanceof BlobAnswer.Missing) {
                missing.add(id);
            }
            if (id == awaited) {
                hedge.cancel();
                tryNextHolder();
            }
        }

        private boolean isLostByAllHolders() {
            return holders.stream()
                    .allMatch(id -> missing.contains(id) || disks.directory().isRetired(id));
        }

        private void endRound() {
            // A piece that no holder gave at once must not keep others out of the window.
            turn.end();
            boolean allLost = isLostByAllHolders();
            // Holders that are slow because everybody wants their blob must not send everybody to the leader.
            boolean worthAsking = ++rounds % ROUNDS_PER_QUESTION == 0 || allLost || pending.isEmpty();
            operation.when(
                    worthAsking ? noOtherHolders(allLost) : CompletableFuture.completedFuture(false), noOthers -> {
                        // The search for another piece may have learnt of a holder meanwhile.
                        if (noOthers && allLost && isLostByAllHolders() && !found) {
                            throw new BlobGoneException("blob " + blob.sha256() + " of " + blob.size()
                                    + " bytes is gone from every disk that held it: " + holders);
                        }
                        operation.after(Timeouts.RETRY, this::beginRound);
                    });
        }
    }
}
