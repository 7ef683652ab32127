package idem.engine.tasks;

import idem.engine.reuse.CacheRoom;
import idem.engine.reuse.ReplyPieces;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.function.Consumer;

/**
 * The remembered replies that have come for a shard's held tasks, and are still packed. From scratch, results come no faster than they are
 * computed, so a reader that lets go of each keeps up. Here they could all come at once, so they are unpacked a <em>window</em> at a time.
 */
final class Hits {
    private record Hit(OwnTask task, ReplyPieces pieces) {}

    private final TaskQueue queue;
    private final CacheRoom room;
    private final long windowBytes;
    private final ArrayDeque<Hit> waiting = new ArrayDeque<>();
    private long packedBytes;

    /** What is left of the window, for replies that nobody awaits. The last one may overdraw it. */
    private long leftBytes;

    /** Whether one of those that are waiting may be awaited. */
    private boolean mayBeAwaited;

    Hits(TaskQueue queue, CacheRoom room, long windowBytes) {
        this.queue = queue;
        this.room = room;
        this.windowBytes = Math.max(1, windowBytes);
        leftBytes = this.windowBytes;
    }

    int size() {
        return waiting.size();
    }

    void forEach(Consumer<OwnTask> action) {
        waiting.forEach(hit -> action.accept(hit.task));
    }

    void add(OwnTask task, ReplyPieces pieces) {
        waiting.add(new Hit(task, pieces));
        packedBytes += pieces.packedBytes();
        mayBeAwaited |= task.awaited;
    }

    /** Says whether more should be fetched only for those who wait. */
    boolean areEnough() {
        return packedBytes > windowBytes;
    }

    void hearOfAwaitedTask() {
        mayBeAwaited = true;
    }

    void openWindow() {
        leftBytes = windowBytes;
    }

    /** Says whether {@link #settle} may have anything to do. */
    boolean areDue() {
        return !waiting.isEmpty() && (mayBeAwaited || leftBytes > 0 || queue.isCrowded());
    }

    /** Finishes a window of the awaited tasks, and others as far as their window is open. A reader that awaits the oldest has caught up, which opens it. */
    void settle() {
        if (!waiting.isEmpty() && (waiting.getFirst().task.awaited || queue.isCrowded())) {
            openWindow();
        }
        while (leftBytes > 0 && !waiting.isEmpty()) {
            leftBytes -= settle(waiting.remove());
        }
        long awaitedBytes = 0;
        Iterator<Hit> rest = waiting.iterator();
        while (mayBeAwaited && awaitedBytes < windowBytes && rest.hasNext()) {
            Hit hit = rest.next();
            if (hit.task.awaited) {
                rest.remove();
                awaitedBytes += settle(hit);
            }
        }
        mayBeAwaited &= rest.hasNext();
    }

    /** Returns the size of the reply. */
    private long settle(Hit hit) {
        room.noteUse();
        packedBytes -= hit.pieces.packedBytes();
        int[] reply = hit.pieces.reply();
        queue.settle(hit.task, reply);
        return (long) Integer.BYTES * reply.length;
    }
}
