package idem.cluster.membership;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.Loop;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Looks for the leader and asks to join, until it has an answer, and then says that the node is ready. A node that has joined already just
 * gets the latest view. An answer counts however late it comes, so a leader that is slow to give one is asked ever more seldom.
 */
final class Joiner {
    /** How long the answer to an application is listened for. */
    static final Duration LONGEST_WAIT = Duration.ofMinutes(2);

    private static final long FIRST_PAUSE_MS = 25;
    private static final long LONGEST_PAUSE_MS = 500;

    /** The voters have an election to hold, so a whole cluster asks them who leads about this often, at most. */
    private static final int SEARCHES_PER_SECOND = 400;

    private static final int MOST_DOUBLINGS = 3;
    private static final int TRIES_PER_DIRECT_ONE = 4;

    /** The node that joins. It is called on the loop. */
    interface Candidate {
        Request.WhoLeads question();

        Request.Join application();

        /** Says whether the reply ends the search. */
        boolean accepts(Reply reply);

        /** Counts the nodes that may be searching too, and that this one should take turns with. */
        int crowd();
    }

    /**
     * The latest application, until it is answered.
     *
     * @param tries how many in a row this leader has been sent
     */
    private record Application(Leader leader, int tries, long sentNs, CompletableFuture<Reply> answer) {
        boolean isAwaitedAt(long nowNs) {
            return !answer.isDone()
                    && nowNs - sentNs < Timeouts.ANSWER.toNanos() << Math.min(tries - 1, MOST_DOUBLINGS);
        }
    }

    private final Calls calls;
    private final LeaderSearch search;
    private final Loop loop;
    private final Candidate applicant;
    private final BiFunction<Address, Request.Join, CompletableFuture<Reply>> askDirectly;
    private volatile boolean seeking;
    private long pauseMs;

    /** Numbers the searches. An answer to an earlier one is of no use. */
    private int searches;

    /** Numbers the attempts, so that one that has been overtaken by a hint leads to no other. */
    private int attempts;

    private long hintedTerm = -1;
    private @Nullable Application latest;

    /** The leader that is being told that this node is ready. */
    private @Nullable Leader told;

    Joiner(
            Calls calls,
            LeaderSearch search,
            Loop loop,
            Candidate applicant,
            BiFunction<Address, Request.Join, CompletableFuture<Reply>> askDirectly) {
        this.calls = calls;
        this.search = search;
        this.loop = loop;
        this.applicant = applicant;
        this.askDirectly = askDirectly;
    }

    /** May be called from any thread. */
    boolean isSeeking() {
        return seeking;
    }

    void seek() {
        if (!seeking) {
            seeking = true;
            searches++;
            latest = null;
            pauseMs = FIRST_PAUSE_MS;
            attempt(find());
        }
    }

    void stop() {
        seeking = false;
        attempts++;
    }

    /** Tries a leader that the search might never have asked. */
    void hint(Leader leader) {
        if (seeking && leader.term() > hintedTerm) {
            hintedTerm = leader.term();
            attempt(CompletableFuture.completedFuture(Optional.of(leader)));
        }
    }

    /** Tells the leader that has answered that the node is ready, until it has heard. */
    void tellReady(Leader leader, Request.Ready ready) {
        told = leader;
        tell(leader, ready, 1);
    }

    /** A later leader takes the nodes that it finds in the ledger to be ready. */
    void follows(Leader leader) {
        if (!leader.equals(told)) {
            told = null;
        }
    }

    private CompletableFuture<Optional<Leader>> find() {
        return search.find(applicant.question(), applicant.crowd());
    }

    private void attempt(CompletableFuture<Optional<Leader>> found) {
        int attempt = ++attempts;
        var _ = found.thenComposeAsync(leader -> applyTo(leader.orElseThrow()), loop)
                .whenCompleteAsync((_, _) -> goOnAfter(attempt), loop);
    }

    /** Completes when it is time to look for the leader again, which may have fallen meanwhile. */
    private CompletableFuture<Reply> applyTo(Leader leader) {
        if (!seeking) {
            return CompletableFuture.failedFuture(new CancellationException());
        }
        Application last = latest != null && latest.leader.equals(leader) ? latest : null;
        if (last == null || !last.isAwaitedAt(loop.nanoTime())) {
            int tries = last == null ? 1 : last.tries + 1;
            Request.Join join = applicant.application().addressedTo(leader);
            CompletableFuture<Reply> answer = goBetween(join.who().address(), leader, tries)
                    .map(through -> calls.send(through, new Request.JoinThrough(leader.address(), join), LONGEST_WAIT))
                    .orElseGet(() -> askDirectly.apply(leader.address(), join));
            int search = searches;
            last = new Application(
                    leader, tries, loop.nanoTime(), answer.thenApplyAsync(reply -> hear(search, reply), loop));
            latest = last;
        }
        return loop.limit(last.answer.copy(), Timeouts.ANSWER);
    }

    /**
     * One of a crowd goes through its contact, and any other node directly. Some tries go otherwise, in case a link is broken. A crowd's do so
     * seldom, since a leader that is only busy would have to shake hands with all. If that fails too, the contact may be gone, so others take turns with it.
     */
    private Optional<Address> goBetween(Address self, Leader leader, int tries) {
        Optional<Address> contact = search.contact().filter(node -> !node.equals(leader.address()));
        if (contact.isPresent()) {
            return tries > TRIES_PER_DIRECT_ONE && tries % 2 == 1
                    ? search.goBetween(self, leader.address())
                    : contact.filter(_ -> tries % TRIES_PER_DIRECT_ONE != 0);
        }
        return tries % 2 == 1 ? Optional.empty() : search.goBetween(self, leader.address());
    }

    private Reply hear(int search, Reply reply) {
        if (seeking && search == searches) {
            latest = null;
            if (applicant.accepts(reply)) {
                stop();
                this.search.succeeded();
            }
        }
        return reply;
    }

    private void goOnAfter(int attempt) {
        if (attempt != attempts) {
            return;
        }

        long turnMs = 1000L * applicant.crowd() / SEARCHES_PER_SECOND;
        loop.after(Duration.ofMillis(pauseMs + turnMs / 2 + loop.random().nextLong(turnMs + 1)), () -> {
            if (attempt == attempts) {
                hintedTerm = -1;
                attempt(find());
            }
        });
        pauseMs = Math.min(pauseMs * 3 / 2, LONGEST_PAUSE_MS);
    }

    private void tell(Leader leader, Request.Ready ready, int tries) {
        Address self = ready.who().address();
        Optional<Address> through = goBetween(self, leader, tries);
        Request request = through.isPresent() ? new Request.PassOn(leader.address(), ready) : ready;
        var _ = calls.send(through.orElse(leader.address()), request, Timeouts.ANSWER)
                .whenComplete((reply, _) -> {
                    if (!(reply instanceof Reply.Done)) {
                        loop.after(Timeouts.RETRY.multipliedBy(1L << Math.min(tries, 2 * MOST_DOUBLINGS)), () -> {
                            if (leader.equals(told)) {
                                tell(leader, ready, tries + 1);
                            }
                        });
                    }
                });
    }
}
