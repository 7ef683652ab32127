package idem.cluster.ledger;

import idem.verifier.stored.Tag;

/**
 * Where a run that has not stopped stands with the queue. No run ever has the same ticket twice.
 *
 * @param attempt how often it has been taken off the nodes for lack of memory. Packets name it, so each attempt has hosts and a
 *     coordinator of its own.
 * @param shared whether another run has been on the nodes during this attempt
 * @param settleMs how long it may take to show how much memory it needs, or 0 unless its program has met with a full heap
 * @param restarts how many of its attempts began instead to have lost results computed again, or to give up a smaller plan
 */
public record QueueTicket(
        @Tag(1) boolean queued,
        @Tag(2) int attempt,
        @Tag(3) boolean shared,
        @Tag(4) long settleMs,
        @Tag(5) int restarts) {
    /** Of a run that was submitted to an idle cluster. */
    public static final QueueTicket ALONE = new QueueTicket(false, 0, false, 0);

    public static final QueueTicket QUEUED = new QueueTicket(true, 0, false, 0);

    /** Replaces a run's ticket. */
    public record Change(
            @Tag(1) long run,
            @Tag(2) QueueTicket from,
            @Tag(3) QueueTicket to) {}

    public QueueTicket(boolean queued, int attempt, boolean shared, long settleMs) {
        this(queued, attempt, shared, settleMs, 0);
    }

    /** Returns how often it has been stopped for lack of memory. */
    public int requeues() {
        return attempt - restarts;
    }

    public boolean isHungry() {
        return settleMs > 0;
    }

    /** Returns the ticket of this attempt while it runs, alone or with company. */
    public QueueTicket admitted(boolean withCompany) {
        return new QueueTicket(false, attempt, withCompany, settleMs, restarts);
    }

    /** Ends this attempt. The next is queued. */
    public QueueTicket requeued() {
        return new QueueTicket(true, attempt + 1, false, settleMs, restarts);
    }

    /** Does the same for a run that goes back to its beginning. */
    QueueTicket startedOver() {
        return new QueueTicket(true, attempt + 1, false, settleMs, restarts + 1);
    }

    public QueueTicket settlingIn(long leastMs) {
        return new QueueTicket(queued, attempt, shared, Math.max(settleMs, leastMs), restarts);
    }
}
