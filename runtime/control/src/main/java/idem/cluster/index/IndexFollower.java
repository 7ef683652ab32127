package idem.cluster.index;

import idem.cluster.index.IndexExchange.Lag;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.View;
import idem.cluster.time.Loop;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.DistinctLog;
import idem.engine.errors.Errors;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies the ledger's runs into a disk's index, in the background. It asks nothing while the ledger stands still. */
public final class IndexFollower implements AutoCloseable {
    private static final Duration LEAST_GAP = Duration.ofSeconds(1);

    /** Holds the leader to 50 of these requests a second, however many nodes there are. */
    private static final Duration GAP_PER_NODE = Duration.ofMillis(20);

    private final ResultIndex index;
    private final Calls calls;
    private final DistinctLog log = new DistinctLog();
    private final Loop loop;
    private final Consumer<String> onDeleted;
    private volatile @Nullable News latest;
    private @Nullable News copied;
    private @Nullable Leader partner;
    private IndexExchange exchange;
    private boolean closed;

    private record News(Leader leader, long version, long lastRun, int node, int nodes) {}

    /** Tells {@code onDeleted}, which may block, the identity of each run that it takes out of the index. */
    public IndexFollower(ResultIndex index, Calls calls, Loop loop, Consumer<String> onDeleted) {
        this.onDeleted = onDeleted;
        this.loop = loop;
        this.index = index;
        this.calls = calls;
        exchange = new IndexExchange(index);
    }

    /** Returns about how often a disk asks, in a cluster of so many nodes whose ledger keeps changing. */
    public static Duration meanGap(int nodes) {
        return LEAST_GAP.plus(GAP_PER_NODE.multipliedBy(nodes));
    }

    public void start() {
        loop.after(LEAST_GAP, this::look);
    }

    /** Takes note of the leader's latest view. It never blocks. A drain waits to hear even of an empty index. */
    public void viewed(View view, int node, boolean draining, int nodes) {
        if (view.lastRun() > 0 || draining || !index.isEmpty() || index.isUnreadable()) {
            latest = new News(view.leader(), view.stamp().version(), view.lastRun(), node, nodes);
        }
    }

    /** Lets a write that has begun end, so that the folder may be opened again or deleted. */
    @Override
    public synchronized void close() {
        closed = true;
    }

    private void look() {
        News news = latest;
        if (news == null || news.equals(copied)) {
            loop.after(LEAST_GAP, this::look);
        } else {
            // A random wait keeps the nodes from asking, and then syncing, all at the same moment.
            long meanMs = GAP_PER_NODE.multipliedBy(news.nodes()).toMillis();
            loop.after(Duration.ofMillis(loop.random().nextLong(2 * meanMs + 1)), this::ask);
        }
    }

    private void ask() {
        News news = Objects.requireNonNull(latest);
        if (!news.leader().equals(partner)) {
            partner = news.leader();
            exchange = new IndexExchange(index);
        }
        IndexExchange current = exchange;
        var _ = offload(() -> current.request(news.node()))
                .thenCompose(request -> calls.send(news.leader().address(), request, Timeouts.SLOW_ANSWER)
                        .thenCompose(reply -> offload(() -> add(current, request, reply, news))))
                .whenCompleteAsync(
                        (lag, _) -> {
                            copied = lag == Lag.NONE ? news : null;
                            loop.after(lag == Lag.LARGE || lag == Lag.UNKNOWN ? Duration.ZERO : LEAST_GAP, this::look);
                        },
                        loop);
    }

    /** The next round tries again, whatever has failed. */
    private <T> CompletableFuture<T> offload(Callable<T> work) {
        return loop.offload(work).whenComplete((_, failure) -> {
            if (failure != null && !(failure instanceof IOException)) {
                Errors.report("this disk's index of results", failure);
            }
        });
    }

    /** A disk that is too full for what the leader has sent must still give up its deleted runs. */
    private synchronized Lag add(IndexExchange current, Request.UpdateIndex request, Reply reply, News news) {
        if (closed || !(reply instanceof Reply.IndexUpdates updates)) {
            return Lag.SMALL;
        }
        Lag lag = Lag.SMALL;
        try {
            Lag left = current.take(request, updates);
            index.keepLastRun(news.lastRun());
            lag = left;
        } catch (IOException | OutOfMemoryError e) {
            log.report("this disk's index of results is behind: " + e.getMessage());
        }
        if (!index.needsCompacting()) {
            return lag;
        }
        try {
            index.compact().forEach(onDeleted);
        } catch (IOException | OutOfMemoryError e) {
            log.report("this disk's index of results still has deleted runs: " + e.getMessage());
        }
        return lag == Lag.NONE ? Lag.SMALL : lag;
    }
}
