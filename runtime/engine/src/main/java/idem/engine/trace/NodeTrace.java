package idem.engine.trace;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What the tracers of one node's shards share. It is thread-safe. */
public final class NodeTrace {
    private static final int CHECKPOINTS_KEPT = 64;

    final int node;
    final @Nullable Timeline timeline;
    private final RunClock clock;

    /** The latest that its shards took, which tell why another had to wait for a core. */
    private final ArrayDeque<Interval> checkpoints = new ArrayDeque<>();

    private final AtomicLong taskNs = new AtomicLong();

    private record Interval(long fromNs, long toNs) {}

    public NodeTrace(int node, RunClock clock, @Nullable Timeline timeline) {
        this.timeline = timeline;
        this.node = node;
        this.clock = clock;
    }

    public RunClock clock() {
        return clock;
    }

    /** Hears that a worker has just run tasks that were lent to it. */
    public void ranLoanSince(long startNs) {
        if (timeline != null) {
            timeline.worked("loans", clock.localNs() - startNs);
        }
    }

    void ranTasks(long ns) {
        taskNs.addAndGet(ns);
    }

    long taskNs() {
        return taskNs.get();
    }

    synchronized void checkpointed(long fromNs, long toNs) {
        if (checkpoints.size() == CHECKPOINTS_KEPT) {
            checkpoints.removeFirst();
        }
        checkpoints.addLast(new Interval(fromNs, toNs));
    }

    /** Returns how much of an interval went on checkpoints. */
    synchronized long checkpointNsIn(long fromNs, long toNs) {
        long sumNs = 0;
        for (Iterator<Interval> older = checkpoints.descendingIterator(); older.hasNext(); ) {
            Interval taken = older.next();
            if (taken.toNs - fromNs <= 0) {
                break;
            }
            sumNs += Math.max(0, Math.min(taken.toNs - fromNs, toNs - fromNs) - Math.max(taken.fromNs - fromNs, 0));
        }
        return Math.min(sumNs, toNs - fromNs);
    }
}
