package idem.engine.scheduling;

import java.util.concurrent.atomic.AtomicLong;

/** Ranks tasks so that those of the account that has lately had least time come first. It is thread-safe. */
public final class FairShares {
    /** How far ahead of the busy accounts one may get by having been idle. */
    private static final long MOST_CREDIT_NS = 20_000_000;

    /** A task that took longer was most likely held up by a pause, which its account should not have to pay off. */
    private static final long MOST_CHARGE_NS = 50_000_000;

    private final AtomicLong tickets = new AtomicLong();
    private final AtomicLong mostUsedNs = new AtomicLong();

    /** The highest rank that has been served. */
    private final AtomicLong levelNs = new AtomicLong();

    /** A place in a queue. Those of one account are in the order in which they were taken. */
    public record Rank(long usedNs, long ticket) implements Comparable<Rank> {
        @Override
        public int compareTo(Rank other) {
            return usedNs != other.usedNs ? Long.compare(usedNs, other.usedNs) : Long.compare(ticket, other.ticket);
        }
    }

    /** Ends every debt, as if all accounts had used the same. */
    void forgive() {
        levelNs.accumulateAndGet(mostUsedNs.get() + MOST_CREDIT_NS, Math::max);
    }

    /** Says whether the account of a rank that is new has most of its credit left. */
    public boolean isLight(Rank rank) {
        return rank.usedNs < levelNs.get() - MOST_CREDIT_NS / 2;
    }

    public void serve(Rank rank) {
        levelNs.accumulateAndGet(rank.usedNs, Math::max);
    }

    public final class Account {
        private final AtomicLong usedNs = new AtomicLong();

        public Rank nextRank() {
            return new Rank(
                    usedNs.accumulateAndGet(levelNs.get() - MOST_CREDIT_NS, Math::max), tickets.getAndIncrement());
        }

        /** Ranks work that can wait behind every account that is light. */
        Rank nextRankWithoutCredit() {
            return new Rank(usedNs.accumulateAndGet(levelNs.get(), Math::max), tickets.getAndIncrement());
        }

        public void charge(long tookNs) {
            charge(tookNs, 1);
        }

        /** An account that pays twice the {@code price} of another gets half its time. */
        public void charge(long tookNs, double price) {
            long chargeNs = (long) (price * (double) Math.min(tookNs, MOST_CHARGE_NS));
            mostUsedNs.accumulateAndGet(usedNs.addAndGet(chargeNs), Math::max);
        }
    }
}
