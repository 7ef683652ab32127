package idem.cluster.index;

import idem.cluster.ledger.IndexUpdate;
import idem.cluster.net.DistinctLog;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.View;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Copies the ledger's runs into a disk's index, in the background. It asks nothing while the ledger stands still. */
public final class IndexFollower implements AutoCloseable {
    private static final Duration LEAST_GAP = Duration.ofSeconds(1);

    /** Holds the leader to 50 of these requests a second, however many nodes there are. */
    private static final Duration GAP_PER_NODE = Duration.ofMillis(20);

    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final ResultIndex index;
    private final Calls calls;
    private final DistinctLog log = new DistinctLog();
    private final Thread thread = Thread.ofVirtual().name("index").unstarted(this::followUntilClosed);
    private volatile @Nullable News latest;

    private record News(Leader leader, long version, int nodes) {}

    public IndexFollower(ResultIndex index, Calls calls) {
        this.index = index;
        this.calls = calls;
    }

    public void start() {
        thread.start();
    }

    /** Takes note of the leader's latest view. It never blocks. */
    public void viewed(View view, int nodes) {
        if (view.lastRun() > 0 || !index.isEmpty()) {
            latest = new News(view.leader(), view.stamp().version(), nodes);
        }
    }

    /** Lets a write that has begun end, so that the folder may be opened again or deleted. */
    @Override
    public void close() {
        thread.interrupt();
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void followUntilClosed() {
        try {
            for (News copied = null; ; ) {
                Thread.sleep(LEAST_GAP);
                News news = latest;
                if (news != null && !news.equals(copied)) {
                    // A random wait keeps the nodes from asking, and then syncing, all at the same moment.
                    long meanMs = GAP_PER_NODE.multipliedBy(news.nodes()).toMillis();
                    Thread.sleep(ThreadLocalRandom.current().nextLong(2 * meanMs + 1));
                    news = Objects.requireNonNull(latest);
                    copied = isUpToDateWith(news.leader()) ? news : null;
                }
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    /** Adds whatever the leader sends, and says whether that was nothing. */
    private boolean isUpToDateWith(Leader leader) throws InterruptedException {
        try {
            if (calls.send(leader.address(), new Request.UpdateIndex(index.positions()), TIMEOUT)
                            .get()
                    instanceof Reply.IndexUpdates(List<IndexUpdate> updates)) {
                index.add(updates);
                return updates.isEmpty();
            }
        } catch (ExecutionException | ClosedByInterruptException _) {
            // The leader has fallen, or this node is stopping.
        } catch (IOException | OutOfMemoryError e) {
            log.report("this disk's index of results is behind: " + e.getMessage());
        }
        return false;
    }
}
