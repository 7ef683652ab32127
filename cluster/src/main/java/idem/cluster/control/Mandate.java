package idem.cluster.control;

import java.time.Duration;

/**
 * Makes a leader step down once most seats have stopped backing it.
 *
 * <p>Ratis looks for that only when it has been idle for a whole timeout, which a leader that is sent proposals never
 * is. Plain Raft would elect another without it. But restarted seats refuse its term, and elect no log shorter than its.
 */
final class Mandate {
    private static final Duration RENEW_AFTER = Duration.ofMillis(500);
    private static final Duration LAPSES_AFTER = Duration.ofSeconds(3);

    private long renewedNs = System.nanoTime();

    /** Blocks for as long as a call between seats may take. */
    void renewOrResign(Voter voter) {
        if (isOlderThan(RENEW_AFTER)) {
            long term = voter.leadingTerm();
            if (term < 0
                    || voter.confirmLeadership(term)
                            .handle((_, failure) -> failure == null)
                            .join()) {
                renewedNs = System.nanoTime();
            } else if (isOlderThan(LAPSES_AFTER)) {
                renewedNs = System.nanoTime();
                var _ = voter.handOver(null);
            }
        }
    }

    private boolean isOlderThan(Duration age) {
        return System.nanoTime() - renewedNs > age.toNanos();
    }
}
