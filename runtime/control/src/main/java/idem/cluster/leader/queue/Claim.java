package idem.cluster.leader.queue;

import idem.cluster.ledger.Need;
import idem.cluster.ledger.QueueTicket;
import java.util.Comparator;
import java.util.Set;

/**
 * A run that has not stopped, as the {@link Scheduler} sees it.
 *
 * @param usage the time on cores that its submitter has lately had
 * @param program is the same for the variants of one model
 * @param sinceMs how long this attempt has been running, or queued
 * @param need what it is expected to take, or is taking now if that is more
 * @param trials how many runs of its program may be on trial with it, itself included; 0 if it is to have no trial
 */
record Claim(
        long id,
        int priority,
        String submitter,
        double usage,
        String program,
        QueueTicket ticket,
        long sinceMs,
        Need need,
        int trials,
        Set<Sign> signs) {
    static final Comparator<Claim> ORDER = Comparator.comparing((Claim run) -> !run.is(Sign.STARVING))
            .thenComparing(Comparator.comparingInt(Claim::priority).reversed())
            .thenComparingDouble(Claim::usage)
            .thenComparingLong(Claim::id);

    enum Sign {
        /** It is the next of its submitter and priority, and none of those has started for very long. */
        STARVING,
        /** It has used up its trial or its probation. */
        OVERDUE,
        /** It must not be suspended now: it has ended, has only just got its turn, or has committed nothing since it resumed. */
        PROTECTED
    }

    boolean is(Sign sign) {
        return signs.contains(sign);
    }

    boolean isQueued() {
        return ticket.queued();
    }

    boolean isOn(QueueTicket.Terms terms) {
        return ticket.terms() == terms;
    }

    int heapPercent() {
        return Math.clamp(ticket.hunger(), Math.min(100, need.heapPercent()), 100);
    }

    QueueTicket.Change getting(QueueTicket next) {
        return new QueueTicket.Change(id, ticket, next);
    }

    /** Returns what it will be once it has been admitted. */
    Claim startedOn(QueueTicket.Terms terms) {
        QueueTicket next = ticket.admitted(ticket.shared()).on(terms).with(need);
        return new Claim(id, priority, submitter, usage, program, next, sinceMs, need, trials, Set.of(Sign.PROTECTED));
    }
}
