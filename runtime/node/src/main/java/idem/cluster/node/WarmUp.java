package idem.cluster.node;

import idem.cluster.transport.ClusterConfig;
import idem.cluster.warmup.Exercise;
import idem.engine.plan.Submission;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/**
 * Has the JIT compile the runtime while a new node has nothing to do. On one core that takes many seconds, which the
 * first run would otherwise pay for, at the pace of its slowest node. Nothing depends on it, and it ends as soon as a
 * real run comes.
 */
final class WarmUp implements AutoCloseable {
    /** Each loads the program's classes anew, so the JIT learns not to count on any one program's. */
    private static final int REHEARSALS = 4;

    /** On a busy machine each may be over before its hosts have started, and so have exercised nothing. */
    private static final Duration LAST_CHANCE = Duration.ofSeconds(40);

    private static final int SHARDS = 72;
    private static final Duration POLL = Duration.ofMillis(250);

    /** A node that takes longer to join is waiting for a cluster that is still forming, and has nothing else to do. */
    private static final Duration USUAL_JOIN = Duration.ofSeconds(3);

    /** A voter has joins to serve, so it waits until there has been none for this long. */
    private static final Duration VOTERS_CALM = Duration.ofSeconds(2);

    private final ClusterConfig config;
    private final ClusterMember member;
    private final WarmUpRun.HostFactory hosts;
    private final CompletableFuture<Integer> done = new CompletableFuture<>();

    WarmUp(ClusterConfig config, ClusterMember member, WarmUpRun.HostFactory hosts) {
        this.config = config;
        this.member = member;
        this.hosts = hosts;
    }

    /** Begins once the node is idle. The future counts the results that were saved, or is cancelled by a run. */
    CompletableFuture<Integer> start(Duration length) {
        Thread thread = Thread.ofPlatform().name("warm-up").daemon().start(() -> run(length));
        var _ = done.whenComplete((_, _) -> thread.interrupt());
        return done;
    }

    /** Ends it for good, and does not wait. */
    @Override
    public void close() {
        done.cancel(false);
    }

    private void run(Duration length) {
        try {
            awaitCalm();
            var submission = Submission.inShards(
                    Verifier.check(ProgramSource.ofClass(Exercise.class), MemoryInput.EMPTY), SHARDS);
            int results = 0;
            try (var stage = new WarmUpNetwork(config)) {
                for (int i = 0; i < REHEARSALS; i++) {
                    Duration grace = results == 0 && i == REHEARSALS - 1 ? LAST_CHANCE : Duration.ZERO;
                    results += new WarmUpRun(stage, hosts, submission, i).run(length.dividedBy(REHEARSALS), grace);
                }
            }
            // A few hundred MiB of garbage have grown old, and now is the time at which a pause holds nobody up.
            System.gc();
            int roundsPerMinute = (int) Math.ceilDiv(60_000L * results, Math.max(1, length.toMillis()));
            member.hosts().ifPresent(hosted -> hosted.reportSpeed(roundsPerMinute));
            done.complete(results);
        } catch (InterruptedException | CancellationException _) {
            close();
        } catch (IOException | RuntimeException e) {
            done.completeExceptionally(e);
        }
    }

    private void awaitCalm() throws InterruptedException {
        long startNs = System.nanoTime();
        while (member.hosts().isEmpty() && (isVoter() || System.nanoTime() - startNs < USUAL_JOIN.toNanos())) {
            Thread.sleep(POLL);
        }
        // A run that is under way is heard of just after joining.
        Thread.sleep(POLL);
        for (int before = 0; isVoter() && before < liveNodes(); ) {
            before = liveNodes();
            Thread.sleep(VOTERS_CALM);
        }
    }

    private boolean isVoter() {
        return !member.seats().held().isEmpty();
    }

    private int liveNodes() {
        return member.membership().directory().live().size();
    }
}
