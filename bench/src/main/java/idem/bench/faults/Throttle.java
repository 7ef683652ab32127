package idem.bench.faults;

import idem.testkit.simulation.SickMachines;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Slows one node down, through all its lives, by stopping its process for most of each period. Only one thread may {@link #cycle}. */
final class Throttle {
    private static final long PERIOD_NS = SickMachines.PERIOD.toNanos();

    /** A turn that lasted too long is made up for by a longer stop, but never by one that would pass for a pause. */
    private static final long LONGEST_STOP_NS = 4 * PERIOD_NS;

    private final Supplier<Optional<ProcessHandle>> process;
    private boolean overruled;
    private long ranNs;
    private long stoppedNs;

    /** @param process gives the one that the node has just then */
    Throttle(Supplier<Optional<ProcessHandle>> process) {
        this.process = process;
    }

    /** Lets the node run for its share of a period, and stops it for the rest. It is running again afterwards. */
    void cycle(int slowdown) {
        long turnNs = pass(PERIOD_NS / slowdown);
        send(Signal.STOP);
        long stopNs = pass(Math.min(turnNs * (slowdown - 1), LONGEST_STOP_NS));
        send(Signal.CONTINUE);
        synchronized (this) {
            ranNs += turnNs;
            stoppedNs += stopNs;
        }
    }

    /** Leaves the process alone while another fault has paused it, or takes it over again. */
    synchronized void setOverruled(boolean isOverruled) {
        overruled = isOverruled;
    }

    /** Counts the time of all its cycles so far. */
    synchronized long sickNs() {
        return ranNs + stoppedNs;
    }

    synchronized long ranNs() {
        return ranNs;
    }

    private synchronized void send(Signal signal) {
        if (!overruled) {
            process.get().ifPresent(signal::sendTo);
        }
    }

    /** Returns how long it really took. */
    private static long pass(long ns) {
        long startNs = System.nanoTime();
        LockSupport.parkNanos(ns);
        return System.nanoTime() - startNs;
    }
}
