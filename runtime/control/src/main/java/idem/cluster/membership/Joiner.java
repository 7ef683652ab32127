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
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Looks for the leader and asks to join, until it has an answer. A node that has joined already just gets the latest view. */
final class Joiner {
    private static final long FIRST_PAUSE_MS = 25;
    private static final long LONGEST_PAUSE_MS = 500;
    /** The voters have an election to hold, so a whole cluster asks them who leads about this often, at most. */
    private static final int SEARCHES_PER_SECOND = 400;

    /** Of the tries at one leader, one in this many goes through another node, in case only the link is broken. */
    private static final int TRIES_PER_DETOUR = 3;

    /** The node that joins. It is called on the loop. */
    interface Candidate {
        Request.WhoLeads question();

        Request.Join application();

        /** Says whether the reply ends the search. */
        boolean accepts(Reply reply);

        /** Counts the nodes that may be searching too, and that this one should take turns with. */
        int crowd();
    }

    private final Calls calls;
    private final LeaderSearch search;
    private final Loop loop;
    private final Candidate applicant;
    private volatile boolean seeking;
    private long pauseMs;
    /** Numbers the attempts, so that one that has been overtaken by a hint leads to no other. */
    private int attempts;

    private long hintedTerm = -1;
    private @Nullable Leader lastTried;
    private int triesOfIt;

    Joiner(Calls calls, LeaderSearch search, Loop loop, Candidate applicant) {
        this.calls = calls;
        this.search = search;
        this.loop = loop;
        this.applicant = applicant;
    }

    /** May be called from any thread. */
    boolean isSeeking() {
        return seeking;
    }

    void seek() {
        if (!seeking) {
            seeking = true;
            lastTried = null;
            pauseMs = FIRST_PAUSE_MS;
            attempt(search.find(applicant.question()));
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

    private void attempt(CompletableFuture<Optional<Leader>> found) {
        int attempt = ++attempts;
        var _ = found.thenComposeAsync(leader -> applyTo(leader.orElseThrow()), loop)
                .whenCompleteAsync((reply, _) -> conclude(attempt, reply), loop);
    }

    private CompletableFuture<Reply> applyTo(Leader leader) {
        triesOfIt = leader.equals(lastTried) ? triesOfIt + 1 : 1;
        lastTried = leader;
        Request.Join join = applicant.application();
        Optional<Address> through = triesOfIt % TRIES_PER_DETOUR == 0
                ? search.goBetween(join.who().address(), leader.address())
                : Optional.empty();
        return through.isPresent()
                ? calls.send(through.get(), new Request.JoinThrough(leader.address(), join), Timeouts.ANSWER)
                : calls.send(leader.address(), join, Timeouts.ANSWER);
    }

    private void conclude(int attempt, @Nullable Reply reply) {
        if (attempt != attempts) {
            return;
        }
        // It is set beforehand, in case acting on the reply throws.
        long turnMs = 1000L * applicant.crowd() / SEARCHES_PER_SECOND;
        loop.after(Duration.ofMillis(pauseMs + turnMs / 2 + loop.random().nextLong(turnMs + 1)), () -> {
            if (attempt == attempts) {
                hintedTerm = -1;
                attempt(search.find(applicant.question()));
            }
        });
        pauseMs = Math.min(pauseMs * 3 / 2, LONGEST_PAUSE_MS);
        if (reply != null) {
            lastTried = null;
        }
        if (reply != null && applicant.accepts(reply)) {
            stop();
            search.succeeded();
        }
    }
}
