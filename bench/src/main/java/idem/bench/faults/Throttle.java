package idem.bench.faults;

import idem.bench.trial.Meter;
import idem.testkit.simulation.SickMachines;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Slows one node down, through all its lives, by stopping its process for most of each period. Only one thread may {@link #cycle}.
 *
 * <p>A node that shares a machine can use more cores in its turn than it is meant to have, as when it compiles. It pays for that
 * with longer stops.
 */
final class Throttle {
    private static final long PERIOD_NS = SickMachines.PERIOD.toNanos();

    /** A turn that lasted too long is made up for by a longer stop, but never by one that would pass for a pause. */
    private static final long LONGEST_STOP_NS = 4 * PERIOD_NS;

    /** CPU time is counted in ticks that are longer than a turn, so each stop pays only this part of what is owed. */
    private static final int OWED_DIVISOR = 8;

    private final Supplier<Optional<ProcessHandle>> process;
    private final int cores;
    private boolean overruled;
    private long sickNs;
    private long usedNs;

    /** The CPU time of the process at the end of the last cycle, and when that was. */
    private long lastCpuNs;

    private long lastEndNs = System.nanoTime() - LONGEST_STOP_NS;

    /** For how long it would have to stand still for its CPU time to be within its share. */
    private long owedNs;

    /** @param process gives the one that the node has just then */
    Throttle(Supplier<Optional<ProcessHandle>> process, int cores) {
        this.process = process;
        this.cores = cores;
    }

    /** Lets the node run for its share of a period, and stops it for the rest. It is running again afterwards. */
    void cycle(int slowdown) {
        long startNs = System.nanoTime();
        boolean followsOn = startNs - lastEndNs < LONGEST_STOP_NS;
        LockSupport.parkNanos(PERIOD_NS / slowdown);
        send(Signal.STOP);
        long turnNs = System.nanoTime() - startNs;
        LockSupport.parkNanos(Math.min(turnNs * (slowdown - 1) + owedNs / OWED_DIVISOR, LONGEST_STOP_NS));
        long cpuNs = process.get().map(Meter::cpuNs).orElse(0L);
        long endNs = System.nanoTime();
        // What a node used while it was well, or in an earlier life, does not count.
        long turnCpuNs = followsOn ? Math.max(0, cpuNs - lastCpuNs) : 0;
        owedNs = followsOn ? Math.max(0, owedNs + turnCpuNs * slowdown / cores - (endNs - lastEndNs)) : 0;
        count(turnCpuNs, endNs - (followsOn ? lastEndNs : startNs));
        lastCpuNs = cpuNs;
        lastEndNs = endNs;
        send(Signal.CONTINUE);
    }

    /** Leaves the process alone while another fault has paused it, or takes it over again. */
    synchronized void setOverruled(boolean isOverruled) {
        overruled = isOverruled;
    }

    /** Counts the time of all its cycles so far. */
    synchronized long sickNs() {
        return sickNs;
    }

    /** Counts the CPU time that the node used in them. */
    synchronized long usedNs() {
        return usedNs;
    }

    private synchronized void count(long cpuNs, long cycleNs) {
        sickNs += cycleNs;
        usedNs += cpuNs;
    }

    private synchronized void send(Signal signal) {
        if (!overruled) {
            process.get().ifPresent(signal::sendTo);
        }
    }
}
