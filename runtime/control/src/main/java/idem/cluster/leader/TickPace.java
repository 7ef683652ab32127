package idem.cluster.leader;

import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.QueueTicket;
import idem.cluster.ledger.RunRecord;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Keeps a leader's reviews of its voters, its queue and its nodes to a quarter of the control thread's time. Each entry of the ledger
 * brings a tick, so on a cold leader that is short of core every step of a request would otherwise wait behind a whole review.
 */
final class TickPace {
    /** A quicker review holds nobody up. */
    private static final long SLOW_FROM_NS = Duration.ofMillis(20).toNanos();

    private static final int REST_PER_REVIEW = 3;

    /** A review may have been long only because the process was paused. */
    private static final long LONGEST_REST_NS = Duration.ofSeconds(2).toNanos();

    private Map<Long, QueueTicket> tickets = Map.of();
    private long reviewedNs;
    private long restNs;

    /** A run that enters or leaves the queue never waits, since it can't be placed without its share of the nodes. */
    boolean isReviewDue(Ledger ledger, long nowNs) {
        return restNs == 0 || nowNs - reviewedNs >= restNs || !ticketsOf(ledger).equals(tickets);
    }

    void reviewed(Ledger ledger, long begunNs, long nowNs) {
        long tookNs = nowNs - begunNs;
        reviewedNs = nowNs;
        restNs = tookNs < SLOW_FROM_NS ? 0 : Math.min(REST_PER_REVIEW * tookNs, LONGEST_REST_NS);
        tickets = restNs == 0 ? Map.of() : ticketsOf(ledger);
    }

    private static Map<Long, QueueTicket> ticketsOf(Ledger ledger) {
        return ledger.running().stream().collect(Collectors.toMap(RunRecord::id, RunRecord::ticket));
    }
}
