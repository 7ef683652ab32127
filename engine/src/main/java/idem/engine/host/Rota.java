package idem.engine.host;

import idem.engine.ports.Threads;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Hands a node's workers to the shard that has lately had the least of them. Shards that only collect and forward are
 * light, and are what the rest of the cluster waits for, so they must not queue behind a slice of every heavy one.
 */
final class Rota {
    /** How far ahead of the busy shards one may get by having been idle. */
    private static final long MOST_CREDIT_NS = 20_000_000;

    private final Threads workers;
    private final LongSupplier nanoClock;
    private final Queue<Turn> waiting = new PriorityQueue<>();
    private final Runnable serveNext = this::serveNext;
    private long levelNs;
    private long mostUsedNs;
    private long tickets;

    private record Turn(long rankNs, long ticket, Seat seat, Runnable task) implements Comparable<Turn> {
        @Override
        public int compareTo(Turn other) {
            return rankNs != other.rankNs ? Long.compare(rankNs, other.rankNs) : Long.compare(ticket, other.ticket);
        }
    }

    Rota(Threads workers, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.workers = workers;
    }

    /** Returns the workers as one shard sees them. */
    Threads newSeat() {
        return new Seat();
    }

    private void serveNext() {
        Turn turn;
        synchronized (this) {
            turn = waiting.remove();
            levelNs = Math.max(levelNs, turn.rankNs());
        }
        long startNs = nanoClock.getAsLong();
        turn.task().run();
        long usedNs = turn.seat().usedNs.addAndGet(nanoClock.getAsLong() - startNs);
        synchronized (this) {
            mostUsedNs = Math.max(mostUsedNs, usedNs);
        }
    }

    private final class Seat implements Threads {
        final AtomicLong usedNs = new AtomicLong();

        @Override
        public void execute(Runnable task) {
            synchronized (Rota.this) {
                if (waiting.isEmpty()) {
                    // All debts end here. Or the shard that was last to finish a phase would be last to begin the next.
                    levelNs = Math.max(levelNs, mostUsedNs + MOST_CREDIT_NS);
                }
                long rankNs = usedNs.accumulateAndGet(levelNs - MOST_CREDIT_NS, Math::max);
                waiting.add(new Turn(rankNs, tickets++, this, task));
            }
            workers.execute(serveNext);
        }

        @Override
        public boolean areWanted() {
            return workers.areWanted();
        }
    }
}
