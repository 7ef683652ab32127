package idem.engine.host;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Hands a node's workers to the shard that has lately had the least of them. Shards that only collect and forward are
 * light, and are what the rest of the cluster waits for, so they must not queue behind a slice of every heavy one.
 */
final class Rota {
    /** How far ahead of the busy shards one may get by having been idle. */
    private static final long MOST_CREDIT_NS = 20_000_000;

    private final Executor workers;
    private final LongSupplier nanoClock;
    private final Queue<Turn> waiting = new PriorityQueue<>();
    private final Runnable serveNext = this::serveNext;
    private long levelNs;
    private long tickets;

    private record Turn(long rankNs, long ticket, Seat seat, Runnable task) implements Comparable<Turn> {
        @Override
        public int compareTo(Turn other) {
            return rankNs != other.rankNs ? Long.compare(rankNs, other.rankNs) : Long.compare(ticket, other.ticket);
        }
    }

    Rota(Executor workers, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.workers = workers;
    }

    /** Returns an executor for one shard. */
    Executor newSeat() {
        return new Seat();
    }

    private void serveNext() {
        Turn turn;
        long startNs = nanoClock.getAsLong();
        synchronized (this) {
            turn = waiting.remove();
            levelNs = Math.max(levelNs, turn.rankNs());
        }
        turn.task().run();
        turn.seat().ended(startNs, nanoClock.getAsLong());
    }

    private final class Seat implements Executor {
        private long usedNs;
        private int turns;
        private long idleSinceNs = nanoClock.getAsLong();

        @Override
        public void execute(Runnable task) {
            synchronized (Rota.this) {
                // Rest wipes out a debt. Or the shard that was last to finish a phase would be last to begin the next.
                long restedNs = turns++ == 0 ? nanoClock.getAsLong() - idleSinceNs : 0;
                usedNs = Math.max(usedNs - restedNs, levelNs - MOST_CREDIT_NS);
                waiting.add(new Turn(usedNs, tickets++, this, task));
            }
            workers.execute(serveNext);
        }

        void ended(long startNs, long endNs) {
            synchronized (Rota.this) {
                usedNs += endNs - startNs;
                turns--;
                idleSinceNs = endNs;
            }
        }
    }
}
