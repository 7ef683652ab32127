package idem.cluster.ledger;

import idem.verifier.stored.Tag;
import java.util.Objects;

/**
 * Where a run that has not stopped stands with the queue. No run ever has the same ticket twice.
 *
 * @param attempt how often it has been taken off the nodes. Packets name it, so each attempt has hosts and a coordinator of its own.
 * @param shared whether another run has been on the nodes during this attempt
 * @param hunger 0 unless its program has met with a full heap, and then the percentage of the heaps that it is taken to need; over 100 means all
 * @param restarts how many of its attempts began to have lost results computed again, or to go on to another plan
 * @param suspensions how many of its attempts the scheduler ended. The rest ended for lack of memory.
 * @param need what was known when the ticket was issued, from which a new leader starts
 */
public record QueueTicket(
        @Tag(1) boolean queued,
        @Tag(2) int attempt,
        @Tag(3) boolean shared,
        @Tag(4) long hunger,
        @Tag(5) int restarts,
        @Tag(6) int suspensions,
        @Tag(7) Terms terms,
        @Tag(8) Need need) {
    /** Of a run that was submitted to an idle cluster. */
    public static final QueueTicket ALONE = new QueueTicket(false, 0, false);

    public static final QueueTicket QUEUED = new QueueTicket(true, 0, false);

    /** On what terms a run is on the nodes, or will be. */
    public enum Terms {
        /** In its turn. */
        @Tag(1)
        REGULAR,
        /** Ahead of its turn, for long enough to show whether it is short. */
        @Tag(2)
        TRIAL,
        /** Without other runs, for long enough to show whether it fills a heap by itself. A queued run with these terms was stopped for one. */
        @Tag(3)
        PROBATION,
        /** In its turn, or else soon on probation. It is queued since it had to make room for a run that was stopped, and may be to blame. */
        @Tag(4)
        EVICTED
    }

    /** Replaces a run's ticket. */
    public record Change(
            @Tag(1) long run,
            @Tag(2) QueueTicket from,
            @Tag(3) QueueTicket to) {}

    public QueueTicket {
        terms = Objects.requireNonNullElse(terms, Terms.REGULAR);
        need = Objects.requireNonNullElse(need, Need.UNKNOWN);
    }

    public QueueTicket(boolean queued, int attempt, boolean shared) {
        this(queued, attempt, shared, 0, 0, 0, Terms.REGULAR, Need.UNKNOWN);
    }

    /** Returns how often it has been stopped for lack of memory. */
    public int requeues() {
        return attempt - restarts - suspensions;
    }

    public boolean isHungry() {
        return hunger > 0;
    }

    /** Returns the ticket of this attempt while it runs, alone or with company. */
    public QueueTicket admitted(boolean withCompany) {
        return new QueueTicket(false, attempt, withCompany, hunger, restarts, suspensions, terms, need);
    }

    /** Ends this attempt for lack of memory. The next is queued. */
    public QueueTicket requeued() {
        return next(restarts, suspensions);
    }

    /** Does the same for a run that only makes way for others. */
    public QueueTicket suspended() {
        return next(restarts, suspensions + 1);
    }

    /** Does the same for a run that goes back to its beginning. */
    QueueTicket startedOver() {
        return next(restarts + 1, suspensions);
    }

    public QueueTicket on(Terms other) {
        return new QueueTicket(queued, attempt, shared, hunger, restarts, suspensions, other, need);
    }

    public QueueTicket with(Need known) {
        return new QueueTicket(queued, attempt, shared, hunger, restarts, suspensions, terms, known);
    }

    public QueueTicket withHungerOfAtLeast(long percent) {
        return new QueueTicket(queued, attempt, shared, Math.max(hunger, percent), restarts, suspensions, terms, need);
    }

    private QueueTicket next(int nextRestarts, int nextSuspensions) {
        return new QueueTicket(true, attempt + 1, false, hunger, nextRestarts, nextSuspensions, Terms.REGULAR, need);
    }
}
