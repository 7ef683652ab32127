package idem.testkit.cluster;

import idem.engine.ports.Threads;
import java.util.ArrayDeque;
import java.util.Queue;

/** The thread that runs a node's shards. It gets what the node's packets leave of the core. */
final class Worker implements Threads {

    private final Core core;
    private final long clockStepNs;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private long clockNs;
    private long workedNs;
    private boolean awake;
    private boolean working;

    Worker(Core core, long clockStepNs) {
        this.core = core;
        this.clockStepNs = clockStepNs;
        clockNs = core.nanoTime();
    }

    /** A program takes its time by looking at the clock, which runs ahead of the core's until the task has been paid for. */
    long nanoTime() {
        long stepNs = working ? core.scaled(core.random().nextLong(clockStepNs + 1)) : 1;
        clockNs += Math.max(0, core.nanoTime() - clockNs) + stepNs;
        workedNs += stepNs;
        return clockNs;
    }

    /** Reads the same clock, and takes no time. */
    long peekNs() {
        return clockNs + Math.max(0, core.nanoTime() - clockNs);
    }

    long workedNs() {
        return workedNs;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (!awake) {
            awake = true;
            core.execute(this::work);
        }
    }

    @Override
    public boolean areWanted() {
        return !tasks.isEmpty();
    }

    private void work() {
        Runnable task = tasks.poll();
        if (task == null) {
            awake = false;
            return;
        }
        working = true;
        task.run();
        working = false;
        long busyBeforeNs = core.busyNs();
        core.after(clockNs - core.nanoTime(), () -> core.after(core.busyNs() - busyBeforeNs, this::work));
    }
}
