package idem.cluster.control;

import idem.cluster.protocol.Seat;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a leader step down once most seats have stopped backing it, or it has stopped sending to one.
 *
 * <p>Ratis looks for the first only when it has been idle for a whole timeout, which a leader that is sent proposals never
 * is. Plain Raft would elect another without it. But restarted seats refuse its term, and elect no log shorter than its.
 *
 * <p>The second it never mends. A sender dies of any unexpected exception, as when the log is trimmed while it reads, and
 * is replaced only if its seat already votes. With no sender left to wait for, Ratis takes a new seat to have caught up.
 */
final class Mandate {
    private static final Duration RENEW_AFTER = Duration.ofMillis(500);
    private static final Duration LAPSES_AFTER = Duration.ofSeconds(3);

    private static final Logger LOG = LoggerFactory.getLogger(Mandate.class);

    private long renewedNs = System.nanoTime();

    /** Blocks for as long as a call between seats may take. */
    void renewOrResign(Voter voter) {
        if (isOlderThan(RENEW_AFTER)) {
            long term = voter.leadingTerm();
            List<Seat> neglected = term < 0 ? List.of() : voter.neglected();
            if (term < 0 || (neglected.isEmpty() && isBacked(voter, term))) {
                renewedNs = System.nanoTime();
            } else if (isOlderThan(LAPSES_AFTER)) {
                if (!neglected.isEmpty()) {
                    LOG.warn(
                            "{} has stopped sending its log to {}, so it steps down",
                            voter.seat().address(),
                            neglected);
                }
                renewedNs = System.nanoTime();
                var _ = voter.handOver(null);
            }
        }
    }

    private static boolean isBacked(Voter voter, long term) {
        return voter.confirmLeadership(term)
                .handle((_, failure) -> failure == null)
                .join();
    }

    private boolean isOlderThan(Duration age) {
        return System.nanoTime() - renewedNs > age.toNanos();
    }
}
