package idem.engine.ports;

import java.util.function.LongConsumer;

/**
 * Is told how much computing a coordinator does, so that a simulator can take that time from the leader's core. A real leader
 * pays as it goes, and listens to none of it. The prices are explained in {@code journal/what-the-leader-does.md}.
 */
public final class Effort {
    /** A unit of work, and what a usual core takes for it. */
    public enum Step {
        REPORT(10_000),
        REPORT_BYTE(25),
        /** Looking at one node in an update. */
        MEMBER(700),
        VIEW(10_000),
        /** One host's part in a view that another passes on. */
        FOLLOWER(1_500),
        /** Setting one shard's record up for a new epoch, with its part in the entry that began it. */
        SHARD_IN_EPOCH(3_000),
        /** One shard's part in a forecast, or in a search for moves. */
        SHARD_WEIGHED(700),
        /** Judging one node as a home for one shard. */
        HOME_WEIGHED(30);

        private final long priceNs;

        Step(long priceNs) {
            this.priceNs = priceNs;
        }
    }

    private LongConsumer payer = _ -> {};

    public void chargeTo(LongConsumer usualNs) {
        payer = usualNs;
    }

    public void count(Step step, long times) {
        payer.accept(step.priceNs * times);
    }
}
