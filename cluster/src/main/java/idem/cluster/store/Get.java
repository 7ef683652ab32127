package idem.cluster.store;

import idem.engine.ports.BlobGoneException;
import idem.engine.ports.BlobRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Fetches one blob, and blocks its virtual thread until it has it or knows that it is gone.
 *
 * <p>Each piece is asked of the holder that gave the last. If no answer comes soon, the next holder is asked as well.
 * All of a process's fetches share one {@link FetchWindow}.
 */
final class Get {
    private static final long RETRY_AFTER_MS = 100;
    private static final long CONTROL_TIMEOUT_S = 2;
    private static final int ROUNDS_PER_QUESTION = 4;

    private record Reply(int disk, BlobAnswer answer) {}

    private final Disks disks;
    private final BlobRef blob;
    private final List<Integer> holders;
    private final Set<Integer> withoutCopy = new HashSet<>();
    private Headway headway;

    Get(Disks disks, BlobRef blob) {
        this(disks, blob, new Headway(disks.window()));
    }

    Get(Disks disks, BlobRef blob, Headway headway) {
        this.headway = headway;
        this.disks = disks;
        this.blob = blob;
        this.holders = new ArrayList<>(blob.holders());
        Collections.shuffle(holders);
        Map<Integer, Integer> ranks = new HashMap<>();
        holders.forEach(id -> ranks.put(id, rank(id)));
        holders.sort(Comparator.comparing(ranks::get));
    }

    byte[] await() throws InterruptedException {
        byte[] content = new byte[blob.size()];
        for (int attempt = 1; ; attempt++) {
            for (int offset : Content.offsets(blob.size())) {
                byte[] piece = new PieceSearch(offset).await();
                System.arraycopy(piece, 0, content, offset, piece.length);
                headway.got(piece.length);
            }
            if (Sha256.of(content).equals(blob.sha256())) {
                return content;
            }
            dropCorruptCopies();
            if (attempt >= holders.size()) {
                // A disk that can't delete its corrupt copy gives it for ever, and the caller must not wait on that.
                headway = new Headway(disks.window());
            }
        }
    }

    /** Has every holder check its copy, since the pieces may have come from several, and tries another one first. */
    private void dropCorruptCopies() throws InterruptedException {
        for (int id : holders) {
            Disk disk = disks.find(id);
            if (disk != null) {
                var _ = disks.ask(disk, new BlobRequest.Verify(blob.sha256()), Disks.LONG_TIMEOUT);
            }
        }
        Collections.rotate(holders, -1);
        Thread.sleep(RETRY_AFTER_MS);
    }

    private int rank(int id) {
        Disk disk = disks.find(id);
        if (disk == null || !disks.isLive(id)) {
            return 3;
        }
        if (disks.isShunned(disk)) {
            return 2;
        }
        return disks.isOwn(disk) ? 0 : 1;
    }

    /**
     * Returns true only if the control group answered, and there is no holder that has not been tried.
     *
     * @param allLost whether those that have been tried are without a copy
     */
    private boolean noOtherHolders(boolean allLost) throws InterruptedException {
        try {
            List<Integer> current = disks.directory().holdersOf(blob.sha256()).get(CONTROL_TIMEOUT_S, TimeUnit.SECONDS);
            boolean untried = holders.addAll(
                    0, current.stream().filter(id -> !holders.contains(id)).toList());
            return !untried && (!allLost || current.isEmpty() || isOnNoOtherDisk());
        } catch (ExecutionException | TimeoutException noLeader) {
            return false;
        }
    }

    /** A lasting blob may lie on a disk that no record names, such as one that has lost its identity. */
    private boolean isOnNoOtherDisk() throws InterruptedException, ExecutionException {
        Map<Integer, CompletableFuture<BlobAnswer>> answers = new HashMap<>();
        for (Disk disk : disks.directory().live()) {
            if (!holders.contains(disk.id()) && !withoutCopy.contains(disk.id())) {
                answers.put(
                        disk.id(), disks.ask(disk, new BlobRequest.Verify(blob.sha256()), Repairer.timeToCopy(blob)));
            }
        }
        for (Map.Entry<Integer, CompletableFuture<BlobAnswer>> asked : answers.entrySet()) {
            BlobAnswer answer = asked.getValue().get();
            if (answer instanceof BlobAnswer.Done) {
                holders.addFirst(asked.getKey());
            } else if (!(answer instanceof BlobAnswer.Silence)) {
                withoutCopy.add(asked.getKey());
            }
        }
        return withoutCopy.containsAll(answers.keySet());
    }

    private final class PieceSearch {
        private final int offset;
        private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();
        private final Set<Integer> pending = new HashSet<>();
        /** The holders whose latest answer was that they have no copy. */
        private final Set<Integer> missing = new HashSet<>();

        PieceSearch(int offset) {
            this.offset = offset;
        }

        byte[] await() throws InterruptedException {
            for (int round = 1; ; round++) {
                // A piece that no holder gave at once must not keep others out of the window.
                byte[] piece = round == 1 ? tryHoldersInTurn() : tryHolders();
                if (piece != null) {
                    return piece;
                }
                boolean allLost = holders.stream()
                        .allMatch(
                                id -> missing.contains(id) || disks.directory().isRetired(id));
                // Holders that are slow because everybody wants their blob must not send everybody to the leader.
                boolean worthAsking = allLost || pending.isEmpty() || round % ROUNDS_PER_QUESTION == 0;
                if (worthAsking && noOtherHolders(allLost) && allLost) {
                    throw new BlobGoneException("blob " + blob.sha256() + " of " + blob.size()
                            + " bytes is gone from every disk that held it: " + holders);
                }
                Thread.sleep(RETRY_AFTER_MS);
            }
        }

        private byte @Nullable [] tryHoldersInTurn() throws InterruptedException {
            int bytes = Math.min(BlobRequest.PIECE_BYTES, blob.size() - offset);
            headway.enterWindow(bytes);
            try {
                return tryHolders();
            } finally {
                disks.window().leave(bytes);
            }
        }

        private byte @Nullable [] tryHolders() throws InterruptedException {
            for (int id : List.copyOf(holders)) {
                byte[] piece = tryHolder(id);
                if (piece != null) {
                    return piece;
                }
            }
            return null;
        }

        private void ask(Disk disk) {
            long askedNs = System.nanoTime();
            var _ = disks.ask(disk, new BlobRequest.Read(blob.sha256(), blob.size(), offset), Disks.LONG_TIMEOUT)
                    .thenAccept(answer -> {
                        if (answer instanceof BlobAnswer.Piece(byte[] bytes)) {
                            disks.window().arrived(bytes.length, System.nanoTime() - askedNs);
                        }
                        replies.add(new Reply(disk.id(), answer));
                    });
        }

        /** Asks one more holder, and takes a piece from any that has been asked. */
        private byte @Nullable [] tryHolder(int id) throws InterruptedException {
            Disk disk = disks.find(id);
            if (disk == null) {
                return null;
            }
            if (pending.add(id)) {
                missing.remove(id);
                ask(disk);
            }
            long deadlineNs = System.nanoTime() + disks.window().hedgeAfterNs();
            while (pending.contains(id)) {
                Reply reply = replies.poll(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
                if (reply == null) {
                    disks.shun(disk);
                    return null;
                }
                pending.remove(reply.disk);
                if (reply.answer instanceof BlobAnswer.Piece(byte[] bytes)) {
                    Collections.rotate(holders, -holders.indexOf(reply.disk));
                    return bytes;
                }
                if (reply.answer instanceof BlobAnswer.Missing) {
                    missing.add(reply.disk);
                }
            }
            return null;
        }
    }
}
