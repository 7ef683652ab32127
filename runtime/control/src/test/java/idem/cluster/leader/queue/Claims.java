package idem.cluster.leader.queue;

import idem.cluster.ledger.Need;
import idem.cluster.ledger.QueueTicket;
import java.util.Set;

/** Builds the claim of a run that is unknown, has no trial, and has been running or queued for an hour. */
final class Claims {
    static final QueueTicket SHARED = new QueueTicket(false, 0, true);

    private final long id;
    private QueueTicket ticket;
    private int priority;
    private String submitter = "";
    private double usage;
    private String program;
    private long sinceMs = 3_600_000;
    private Need need = Need.UNKNOWN;
    private int trials;
    private Set<Claim.Sign> signs = Set.of();

    private Claims(long id, QueueTicket ticket) {
        this.id = id;
        this.ticket = ticket;
        program = "program " + id;
    }

    static Claims running(long id) {
        return new Claims(id, SHARED);
    }

    static Claims queued(long id) {
        return new Claims(id, QueueTicket.QUEUED);
    }

    Claims with(QueueTicket other) {
        ticket = other;
        return this;
    }

    Claims on(QueueTicket.Terms terms) {
        return with(ticket.on(terms));
    }

    Claims priority(int other) {
        priority = other;
        return this;
    }

    Claims by(String name, double used) {
        submitter = name;
        usage = used;
        return this;
    }

    Claims of(String other) {
        program = other;
        return this;
    }

    Claims since(long millis) {
        sinceMs = millis;
        return this;
    }

    Claims needing(Need other) {
        need = other;
        return this;
    }

    Claims trials(int atOnce) {
        trials = atOnce;
        return this;
    }

    Claims is(Claim.Sign... others) {
        signs = Set.of(others);
        return this;
    }

    Claim build() {
        return new Claim(id, priority, submitter, usage, program, ticket, sinceMs, need, trials, signs);
    }
}
