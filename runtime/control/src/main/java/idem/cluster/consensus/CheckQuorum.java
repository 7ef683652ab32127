package idem.cluster.consensus;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.VoterId;
import idem.cluster.time.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a leader step down once most replicas have stopped backing it, or it has stopped sending to one.
 *
 * <p>Ratis looks for the first only when it has been idle for a whole timeout, which a leader that is sent proposals never
 * is, and {@code PatientSender} keeps it from that too. Plain Raft would elect another without it. But restarted replicas refuse its term, and elect no log shorter than its.
 *
 * <p>The second it never mends. A sender dies of any unexpected exception, as when the log is trimmed while it reads, and
 * is replaced only if its replica already votes. With no sender left to wait for, Ratis takes a new replica to have caught up.
 */
final class CheckQuorum {
    private static final Duration RENEW_AFTER = Duration.ofMillis(500);
    private static final Duration LAPSES_AFTER = Duration.ofSeconds(3);

    private static final Logger LOG = LoggerFactory.getLogger(CheckQuorum.class);

    private final Calls calls;
    private final StallGrace grace;
    private final Loop loop;
    private volatile long renewedNs;

    CheckQuorum(Calls calls, StallGrace grace, Loop loop) {
        this.grace = grace;
        this.calls = calls;
        this.loop = loop;
        renewedNs = loop.nanoTime();
    }

    /** Completes within the time that a call between replicas may take. It calls {@code onBacked} if a majority has confirmed that the replica leads. */
    CompletableFuture<?> renewOrResign(Replica voter, Runnable onBacked) {
        if (!isOlderThan(RENEW_AFTER)) {
            return CompletableFuture.completedFuture(null);
        }
        long term = voter.leadingTerm();
        List<VoterId> neglected = term < 0 ? List.of() : voter.neglected();
        CompletableFuture<Boolean> backed = term < 0 || !neglected.isEmpty()
                ? CompletableFuture.completedFuture(term < 0)
                : Quorum.confirmsLeader(voter, term, calls).handle((_, failure) -> failure == null);
        return backed.thenAccept(renewed -> {
            if (renewed) {
                renewedNs = loop.nanoTime();
                if (term >= 0) {
                    onBacked.run();
                }
            } else if (isOlderThan(
                    LAPSES_AFTER.plus(voter.allowance()).plus(grace.lasts() ? StallGrace.LENGTH : Duration.ZERO))) {
                resign(voter, neglected);
            }
        });
    }

    private void resign(Replica voter, List<VoterId> neglected) {
        if (!neglected.isEmpty()) {
            LOG.warn(
                    "{} has stopped sending its log to {}, so it steps down",
                    voter.replica().address(),
                    neglected);
        }
        renewedNs = loop.nanoTime();
        var _ = voter.handOver(null);
    }

    private boolean isOlderThan(Duration age) {
        return loop.nanoTime() - renewedNs > age.toNanos();
    }
}
