package idem.cluster.node.memory;

import idem.cluster.node.threads.RunWorkers;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Lets one run at a time have the cores, for the {@link MemoryGuard}, whose thread alone calls it.
 *
 * <p>A task inside a call of the JDK's can't be held when its turn ends. The others wait for it once, and its run pays that time back.
 * If it has still not ended, they take their turns beside it.
 */
final class CoreTurns {
    /** How long the others wait for a task that overruns its turn. */
    static final long OVERRUN_MS = 2000;

    private static final long TURN_MS = 20;

    private final LongSupplier nanoClock;

    /** For each run, by how much it is ahead of the one whose turn came last. */
    private final Map<RunWorkers, Long> aheadNs = new HashMap<>();

    CoreTurns(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** Holds all the runs, and gives a turn to the one with work that has lately had least time for its weight. */
    void giveNext(List<RunWorkers> all, long budgetBytes) throws InterruptedException {
        rest(all);
        aheadNs.keySet().retainAll(all);
        Optional<RunWorkers> next =
                all.stream().filter(RunWorkers::hasWork).min(Comparator.comparingLong(this::aheadNsOf));
        if (next.isPresent()) {
            RunWorkers run = next.get();
            long levelNs = aheadNsOf(run);
            aheadNs.replaceAll((_, ns) -> Math.max(0, ns - levelNs));
            long startNs = nanoClock.getAsLong();
            give(run, TURN_MS, budgetBytes);
            aheadNs.put(run, priceOf(nanoClock.getAsLong() - startNs, run, all));
        }
    }

    /** Lets one run work until its time is up, it has allocated its budget, or it has nothing to do. */
    void give(RunWorkers run, long millis, long budgetBytes) throws InterruptedException {
        long limitBytes = run.allocatedBytes() + budgetBytes;
        run.release();
        Thread.sleep(1);
        waitWhile(() -> run.allocatedBytes() < limitBytes && run.hasWork(), millis - 1, 1);
        rest(List.of(run));
    }

    /** Goes by the clock, since on a full heap even the shortest sleep lasts as long as a whole collection. */
    void waitWhile(BooleanSupplier condition, long mostMs, long stepMs) throws InterruptedException {
        long deadlineNs = nanoClock.getAsLong() + TimeUnit.MILLISECONDS.toNanos(mostMs);
        while (nanoClock.getAsLong() - deadlineNs < 0 && condition.getAsBoolean()) {
            Thread.sleep(stepMs);
        }
    }

    /** Takes runs off the cores, as far as they can be. */
    private void rest(List<RunWorkers> some) throws InterruptedException {
        some.forEach(RunWorkers::hold);
        waitWhile(() -> some.stream().anyMatch(RunWorkers::isExpectedToRest), OVERRUN_MS, 1);
        some.forEach(RunWorkers::markOverdue);
    }

    private long aheadNsOf(RunWorkers run) {
        return aheadNs.getOrDefault(run, 0L);
    }

    /** An overrun is not weighted, or one pause of the collector could keep a run of a low priority off the cores for minutes. */
    private static long priceOf(long tookNs, RunWorkers run, List<RunWorkers> all) {
        long turnNs = Math.min(tookNs, TimeUnit.MILLISECONDS.toNanos(TURN_MS));
        int weight = run.weight();
        int mostWeight = all.stream().mapToInt(RunWorkers::weight).reduce(weight, Math::max);
        return turnNs * mostWeight / weight + (tookNs - turnNs);
    }
}
