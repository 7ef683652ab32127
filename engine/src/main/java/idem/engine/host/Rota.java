package idem.engine.host;

import idem.engine.futures.FutureName;
import idem.engine.ports.Threads;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Hands a node's workers to the shard that has lately had the least of them. Shards that only collect and forward are
 * light, and are what the rest of the cluster waits for, so they must not queue behind a slice of every heavy one.
 *
 * <p>But programs pipeline their phases with futures, and a phase ends only when its heaviest shard is through it. Equal
 * shares would let the others run ahead at that one's expense, until the pipeline was full and they had to stop. So a
 * shard gives its turn to one that is in an earlier phase, and takes that one's place in the queue.
 */
final class Rota {
    /** Phases are only a guess from the futures that requests carry, so a shard gives way no more often in a row. */
    private static final int MOST_TURNS_GIVEN = 32;

    /** A shard that replays is charged so many times less. Its neighbours may have work for long, but nobody waits for that. */
    private static final int REPLAY_WEIGHT = 16;
    /** About what checkpoints leave to replay. */
    private static final long REPLAY_NS = 1_000_000_000;

    private final Threads workers;
    private final LongSupplier nanoClock;
    private final Queue<Turn> waiting = new PriorityQueue<>();
    private final Runnable serveNext = this::serveNext;
    private final FairShares shares = new FairShares();

    private record Job(Seat seat, Runnable task, @Nullable FutureName phase) {
        boolean isBefore(Job other) {
            return phase != null && other.phase != null && phase.isBefore(other.phase);
        }
    }

    /** A place in the queue. */
    private static final class Turn implements Comparable<Turn> {
        final FairShares.Rank rank;
        Job job;

        Turn(FairShares.Rank rank, Job job) {
            this.rank = rank;
            this.job = job;
        }

        @Override
        public int compareTo(Turn other) {
            return rank.compareTo(other.rank);
        }
    }

    Rota(Threads workers, LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.workers = workers;
    }

    /** Returns the workers as one shard sees them. While it {@code hasMail}, others may be waiting for its answers. */
    Seat newSeat(BooleanSupplier hasMail) {
        return new Seat(hasMail);
    }

    private void serveNext() {
        Turn turn;
        FairShares.Account account;
        synchronized (this) {
            turn = waiting.remove();
            giveWay(turn);
            account = turn.job.seat.account;
            shares.serve(turn.rank);
        }
        long startNs = nanoClock.getAsLong();
        turn.job.task.run();
        account.charge(turn.job.seat.priceOf(nanoClock.getAsLong() - startNs));
    }

    private void giveWay(Turn turn) {
        Job job = turn.job;
        Turn earliest = job.phase == null || job.seat.turnsGiven >= MOST_TURNS_GIVEN ? turn : earliestBefore(turn);
        job.seat.turnsGiven = earliest == turn ? 0 : job.seat.turnsGiven + 1;
        if (earliest != turn && !job.seat.hasMail.getAsBoolean()) {
            turn.job = earliest.job;
            turn.job.seat.turnsGiven = 0;
            earliest.job = job;
            job.seat.swapAccountsWith(turn.job.seat);
        }
    }

    private Turn earliestBefore(Turn turn) {
        Turn earliest = turn;
        for (Turn other : waiting) {
            if (other.job.isBefore(earliest.job)) {
                earliest = other;
            }
        }
        return earliest;
    }

    final class Seat {
        private FairShares.Account account = shares.new Account();
        private final BooleanSupplier hasMail;
        private final AtomicLong favouredNs = new AtomicLong();
        private int turnsGiven;

        private Seat(BooleanSupplier hasMail) {
            this.hasMail = hasMail;
        }

        /** Queues a task, whose work belongs to the {@code phase} of that future, if any. */
        void execute(Runnable task, @Nullable FutureName phase) {
            synchronized (Rota.this) {
                if (waiting.isEmpty()) {
                    // Or the shard that was last to finish a phase would be last to begin the next.
                    shares.forgive();
                }
                waiting.add(new Turn(account.nextRank(), new Job(this, task, phase)));
            }
            workers.execute(serveNext);
        }

        void favour() {
            favouredNs.set(REPLAY_NS);
        }

        /** Says whether the running task is ahead of others, and has been given a worker only to see to its mail. */
        boolean isOnlyForMail() {
            return turnsGiven > 0;
        }

        boolean areWanted() {
            return workers.areWanted();
        }

        boolean areUrgentlyWanted() {
            return workers.areUrgentlyWanted();
        }

        private long priceOf(long tookNs) {
            return favouredNs.get() > 0 && favouredNs.getAndAdd(-tookNs) > 0 ? tookNs / REPLAY_WEIGHT : tookNs;
        }

        /** The time used goes with the place in the queue, so that a swap changes nobody else's share. */
        private void swapAccountsWith(Seat other) {
            FairShares.Account own = account;
            account = other.account;
            other.account = own;
        }
    }
}
