package idem.cluster.consensus;

import java.time.Duration;

/**
 * Watches whether the timeouts that a replica's server was started with still suit the network's delay. Starting it again takes
 * it out of the elections for a while, and a starved machine looks like a delay that comes and goes. So only a lasting
 * difference counts, and timeouts grow much sooner than they shrink.
 */
final class ElectionTimeouts {
    private static final Duration LEAST_SHORTFALL = Duration.ofSeconds(1);
    private static final Duration LEAST_EXCESS = Duration.ofSeconds(4);
    private static final Duration EXCESS_BORNE = Duration.ofMinutes(1);

    /** No starved machine leaves this much. It comes of long pauses in a row, which looked like a delay while they lasted. */
    private static final Duration LEAST_GROSS_EXCESS = Duration.ofSeconds(30);

    private static final Duration GROSS_EXCESS_BORNE = Duration.ofSeconds(5);

    private final Duration set;
    private long longEnoughNs;
    private long shortEnoughNs;
    private long bearableNs;

    /** @param set the allowance for the delay that the server was started with */
    ElectionTimeouts(Duration set, long nowNs) {
        this.set = set;
        longEnoughNs = nowNs;
        shortEnoughNs = nowNs;
        bearableNs = nowNs;
    }

    /** Says whether votes of this length can't end within an election. Waiting would then only put off the first that succeeds. */
    boolean isOutlastedBy(Duration vote) {
        return vote.compareTo(set.plus(LEAST_SHORTFALL)) > 0;
    }

    /** Takes note of the allowance that is needed now, and says whether the timeouts should change. */
    boolean isWrong(Duration needed, long nowNs) {
        if (needed.compareTo(set.multipliedBy(2).plus(LEAST_SHORTFALL)) <= 0) {
            longEnoughNs = nowNs;
        }
        if (set.compareTo(needed.multipliedBy(2).plus(LEAST_EXCESS)) <= 0) {
            shortEnoughNs = nowNs;
        }
        if (set.compareTo(needed.multipliedBy(2).plus(LEAST_GROSS_EXCESS)) <= 0) {
            bearableNs = nowNs;
        }
        return nowNs - longEnoughNs > needed.toNanos()
                || nowNs - shortEnoughNs > EXCESS_BORNE.toNanos()
                || nowNs - bearableNs > GROSS_EXCESS_BORNE.toNanos();
    }
}
