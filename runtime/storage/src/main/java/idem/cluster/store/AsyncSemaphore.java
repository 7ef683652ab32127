package idem.cluster.store;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** A semaphore that is fair and does not block. It belongs to one loop. */
public final class AsyncSemaphore {
    private final Queue<Turn> waiting = new ArrayDeque<>();
    private int free;

    public AsyncSemaphore(int free) {
        this.free = free;
    }

    /** A place in the queue, and then the permits. */
    public final class Turn {
        public final CompletableFuture<Void> granted = new CompletableFuture<>();
        private final int permits;
        private boolean ended;

        private Turn(int permits) {
            this.permits = permits;
        }

        /** Gives back the permits, or leaves the queue. It may be called again. */
        public void end() {
            if (!ended) {
                ended = true;
                add(granted.cancel(false) ? 0 : permits);
            }
        }
    }

    public Turn take(int permits) {
        Turn turn = new Turn(permits);
        waiting.add(turn);
        add(0);
        return turn;
    }

    /** Takes a step in its turn, which lasts until the operation ends. */
    void admit(Operation<?> operation, int permits, Runnable step) {
        Turn turn = take(permits);
        operation.atEnd(turn::end);
        operation.when(turn.granted, _ -> step.run());
    }

    /** Adds permits, or takes some away, even from those that are in use. */
    void add(int permits) {
        free += permits;
        for (Turn next = waiting.peek(); next != null && (next.ended || next.permits <= free); next = waiting.peek()) {
            waiting.remove();
            if (!next.ended) {
                free -= next.permits;
                next.granted.complete(null);
            }
        }
    }
}
