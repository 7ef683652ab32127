package idem.cluster.membership;

import idem.cluster.protocol.Reply;
import idem.cluster.time.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the leader that this node is about to stop, and asks until the others have taken its work over. Only the loop may call it. */
final class Leaver {
    private static final Duration PAUSE = Duration.ofMillis(200);

    /** Longer than an election. With no leader nothing can be handed over, as when the voters have stopped first. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final String NO_LEADER = "no leader answers";
    private static final Logger LOG = LoggerFactory.getLogger(Leaver.class);

    private final Supplier<CompletableFuture<Reply>> ask;
    private final Loop loop;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private long answeredNs;
    private String obstacle = NO_LEADER;

    private Leaver(Supplier<CompletableFuture<Reply>> ask, Loop loop) {
        this.ask = ask;
        this.loop = loop;
        answeredNs = loop.nanoTime();
    }

    /** The future completes when there is no more to gain by waiting, and within the {@code grace}. Any thread may call it. */
    static CompletableFuture<Void> begin(Supplier<CompletableFuture<Reply>> ask, Loop loop, Duration grace) {
        var leaver = new Leaver(ask, loop);
        loop.execute(() -> {
            LOG.info("handing this node's work over, for up to {} s", grace.toSeconds());
            loop.after(grace, leaver::giveUp);
            leaver.attempt();
        });
        return leaver.ended;
    }

    private void attempt() {
        if (!ended.isDone()) {
            var _ = ask.get().whenCompleteAsync((reply, _) -> hear(reply), loop);
        }
    }

    private void hear(@Nullable Reply reply) {
        if (reply instanceof Reply.Done) {
            LOG.info("this node has nothing more to hand over, and stops");
            ended.complete(null);
        } else if (reply instanceof Reply.NotYet(String why)) {
            obstacle = why;
            answeredNs = loop.nanoTime();
        } else if (loop.nanoTime() - answeredNs > PATIENCE.toNanos()) {
            obstacle = NO_LEADER;
            giveUp();
        }
        loop.after(PAUSE, this::attempt);
    }

    private void giveUp() {
        if (!ended.isDone()) {
            LOG.warn("this node stops though {}; the cluster will recover as from a crash", obstacle);
            ended.complete(null);
        }
    }
}
