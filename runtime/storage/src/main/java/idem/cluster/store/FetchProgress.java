package idem.cluster.store;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/**
 * Measures whether some fetches are getting anywhere. It is thread-safe.
 *
 * <p>Their own pieces count, and so do others' while they wait for a turn in the window. The rest must not, or a node that
 * fetches anything now and then would never give up a checkpoint that is out of reach.
 */
final class FetchProgress {
    private final FetchWindow window;
    private final List<Integer> askedDisks = new ArrayList<>();
    private int waiting;
    private long windowBytes;
    private long bytes;

    FetchProgress(FetchWindow window) {
        this.window = window;
    }

    AsyncSemaphore.Turn enterWindow(int pieceBytes) {
        countWaiting(1);
        AsyncSemaphore.Turn turn = window.enter(pieceBytes);
        var _ = turn.granted.whenComplete((_, _) -> countWaiting(-1));
        return turn;
    }

    synchronized void asked(int disk, CompletableFuture<?> answer) {
        askedDisks.add(disk);
        var _ = answer.whenComplete((_, _) -> answered(disk));
    }

    /** Says whether a piece may still be on its way from such a disk. */
    synchronized boolean awaitsAnyOf(IntPredicate disks) {
        return askedDisks.stream().anyMatch(disks::test);
    }

    synchronized void got(int pieceBytes) {
        bytes += pieceBytes;
    }

    synchronized long bytes() {
        long before = windowBytes;
        windowBytes = window.fetchedBytes();
        if (waiting > 0) {
            bytes += windowBytes - before;
        }
        return bytes;
    }

    private synchronized void answered(Integer disk) {
        askedDisks.remove(/* element */ disk);
    }

    private synchronized void countWaiting(int change) {
        var _ = bytes();
        waiting += change;
    }
}
