package idem.cluster.node.memory;

import idem.cluster.node.threads.RunWorkers;
import idem.engine.blocks.BlockPool;
import idem.engine.errors.Errors;
import idem.engine.host.MachineErrors;
import idem.engine.ports.SharedHeap;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the run that fills the heap, before the node's other runs and its replica go short. The leader then fails it, or sends runs
 * back to the queue.
 *
 * <p>An allocation fails in whichever thread makes the last one. So once the heap is tight, runs take turns on the cores,
 * and a sudden appetite hurts only its owner. A steady one ends in a nearly full heap, and the JVM does not say whose
 * objects those are: the run that allocates most may keep nothing. Then each run has measured turns, and the one
 * under which the heap grows most is stopped. But first, runs drop their caches, and give up what they {@linkplain SharedHeap shelter}, the largest first.
 */
public final class MemoryGuard implements AutoCloseable {
    private static final long POLL_MS = 10;
    /** A run that is alone takes no turns, and the reserve tells of a sudden appetite. */
    private static final long LONE_POLL_MS = 200;

    private static final long TRIAL_MS = 200;

    /** How long a run that is alone may overrun on a full heap. Each further collection could take many seconds. */
    private static final long LONE_OVERRUN_MS = 500;

    /** How long the heap may stay full, though no run is seen to add to it, before the likeliest is blamed. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** Up to this part of the heap is excused if commits will free it. With more, the node would be too slow to act. */
    private static final int EXCUSED_DIVISOR = 12;

    private static final Logger LOG = LoggerFactory.getLogger(MemoryGuard.class);

    private final Map<RunWorkers, Ward> runs = new ConcurrentHashMap<>();
    private final LongSupplier nanoClock;
    private final HeapTripwire tripwire;
    private @Nullable Thread thread;
    private volatile @Nullable Heap watched;

    /**
     * A run that is guarded.
     *
     * @param passingBytes what the run holds only until an epoch commits
     * @param shelteredBytes empty while it has no work here
     * @param shedCaches has it drop what it can do without, in its next turn
     */
    public record Ward(
            LongSupplier passingBytes,
            Supplier<OptionalLong> shelteredBytes,
            Runnable shedCaches,
            Consumer<String> fail) {}

    public MemoryGuard(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        tripwire = new HeapTripwire(nanoClock);
    }

    /** The thread and the heap's reserve exist only while there are runs. */
    public synchronized void watch(RunWorkers run, Ward ward) {
        runs.put(run, ward);
        // A second run could fill the heap before the long wait that suits one run was over.
        Heap heap = watched;
        if (heap != null) {
            heap.stopWaiting();
        }
        if (thread == null) {
            thread = Thread.ofPlatform().name("memory-guard").daemon().start(this::run);
            tripwire.start();
        }
    }

    /** See {@link HeapTripwire#whenHopeless}. */
    public void whenHopeless(Runnable action) {
        tripwire.whenHopeless(action);
    }

    public SharedHeap roomOf(RunWorkers run) {
        return new SharedHeap() {
            @Override
            public boolean isFull() {
                Heap heap = watched;
                return heap != null && heap.seemsFullForShelter() && heap.isFullForShelter(lastingBytes(heap));
            }

            @Override
            public boolean mayLackRoomFor(long bytes) {
                Heap heap = watched;
                return heap != null && heap.seemsFullWith(bytes);
            }

            @Override
            public boolean lacksRoomFor(long bytes) {
                Heap heap = watched;
                return heap != null && Heap.isFull(liveBytes(heap) + bytes);
            }

            @Override
            public List<Long> neighbours() {
                Map<RunWorkers, Long> others = shelteredBytes();
                others.remove(run);
                return List.copyOf(others.values());
            }
        };
    }

    public long comingPauseMs() {
        Heap heap = watched;
        return heap == null ? 0 : heap.comingPauseMs();
    }

    /** See {@link Heap#weigh}. */
    public int weigh(int percentOfInterest) {
        Heap heap = watched;
        return heap == null ? 0 : heap.weigh(percentOfInterest);
    }

    public void forget(RunWorkers run) {
        runs.remove(run);
        run.releaseForGood();
    }

    @Override
    public void close() {
        runs.clear();
    }

    private synchronized boolean isNeeded() {
        if (runs.isEmpty()) {
            thread = null;
            watched = null;
            tripwire.stop();
        }
        return thread != null;
    }

    private void run() {
        Heap heap = new Heap(nanoClock);
        var turns = new CoreTurns(nanoClock);
        watched = heap;
        while (isNeeded()) {
            try {
                guardOrRelease(heap, turns);
            } catch (OutOfMemoryError e) {
                // Whoever caused this is about to meet the same, or to be found in the next round.
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MS));
            } catch (InterruptedException e) {
                return;
            }
        }
    }

    /** The runs that a round had taken off the cores would otherwise stay so. */
    private void guardOrRelease(Heap heap, CoreTurns turns) throws InterruptedException {
        try {
            guard(heap, turns);
        } catch (OutOfMemoryError e) {
            throw e;
        } catch (RuntimeException | Error e) {
            runs.keySet().forEach(RunWorkers::release);
            Errors.report("the guard of the heap", e);
            Thread.sleep(LONE_POLL_MS);
        }
    }

    private void guard(Heap heap, CoreTurns turns) throws InterruptedException {
        for (RunWorkers run : runs.keySet()) {
            if (run.areStarved()) {
                stop(run, heap, turns);
            }
        }
        List<RunWorkers> all = List.copyOf(runs.keySet());
        heap.observePassing(passingBytes());
        tripwire.excuseBytes(excusedBytes(heap));
        heap.lookAhead();
        heap.tidy();
        if (heap.seemsFull()) {
            Optional<RunWorkers> culprit = culprit(all, heap, turns);
            if (culprit.isPresent()) {
                stop(largestShelterer().orElse(culprit.get()), heap, turns);
                return;
            }
        } else {
            tripwire.arm(all);
        }
        if (all.size() > 1 && heap.isTight()) {
            turns.giveNext(all, heap.maxBytes() / 32);
            heap.watch(1);
        } else {
            all.forEach(RunWorkers::release);
            heap.watch(all.size() > 1 ? POLL_MS : LONE_POLL_MS);
        }
    }

    /**
     * Gives measured turns for as long as the heap stays full. What fills it may be on its way out, such as a checkpoint
     * being written or the remains of a failed run, so a run is blamed at once only if it adds to it.
     */
    private Optional<RunWorkers> culprit(List<RunWorkers> all, Heap heap, CoreTurns turns) throws InterruptedException {
        Map<RunWorkers, Long> growth = new HashMap<>();
        all.forEach(RunWorkers::hold);
        long liveBytes = lastingBytes(heap);
        if (Heap.isFull(liveBytes)) {
            runs.values().forEach(ward -> ward.shedCaches().run());
        }
        List<RunWorkers> overrunning =
                all.stream().filter(run -> !run.isResting()).toList();
        if (Heap.isFull(liveBytes) && !overrunning.isEmpty()) {
            // A task that can't be held, such as a checkpoint, may leave no room in which to measure a turn.
            if (all.size() == 1) {
                turns.waitWhile(() -> !all.getFirst().isResting(), LONE_OVERRUN_MS, 1);
                if (!all.getFirst().isResting()) {
                    return Optional.of(all.getFirst());
                }
            }
            long before = liveBytes;
            turns.waitWhile(() -> !overrunning.stream().allMatch(RunWorkers::isResting), CoreTurns.OVERRUN_MS, 1);
            liveBytes = lastingBytes(heap);
            if (overrunning.size() == 1
                    && !overrunning.getFirst().isResting()
                    && Heap.isFull(liveBytes)
                    && isClear(liveBytes - before, heap)) {
                return Optional.of(overrunning.getFirst());
            }
        }
        long deadlineNs = nanoClock.getAsLong() + PATIENCE.toNanos();
        while (Heap.isFull(liveBytes) && !all.isEmpty()) {
            for (RunWorkers run : all) {
                turns.give(run, TRIAL_MS, (heap.maxBytes() - liveBytes) / 8);
                long before = liveBytes;
                liveBytes = lastingBytes(heap);
                growth.merge(run, liveBytes - before, Long::sum);
            }
            var most = Collections.max(growth.entrySet(), Map.Entry.comparingByValue());
            boolean clear = isClear(most.getValue(), heap);
            if (Heap.isFull(liveBytes) && (clear || nanoClock.getAsLong() - deadlineNs > 0)) {
                return Optional.of(most.getKey());
            }
        }
        return Optional.empty();
    }

    private Optional<RunWorkers> largestShelterer() {
        return shelteredBytes().entrySet().stream()
                .filter(run -> run.getValue() > 0)
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey);
    }

    private Map<RunWorkers, Long> shelteredBytes() {
        Map<RunWorkers, Long> byRun = new HashMap<>();
        runs.forEach((run, ward) -> ward.shelteredBytes().get().ifPresent(bytes -> byRun.put(run, bytes)));
        return byRun;
    }

    /** Collects everything, and returns what is left that a run could be blamed for. */
    private long lastingBytes(Heap heap) {
        return liveBytes(heap) - excusedBytes(heap);
    }

    private long liveBytes(Heap heap) {
        BlockPool.dropShared();
        tripwire.excuseCollection();
        return heap.liveBytes() - tripwire.heldBytes();
    }

    private long excusedBytes(Heap heap) {
        return Math.min(passingBytes(), heap.maxBytes() / EXCUSED_DIVISOR);
    }

    private long passingBytes() {
        return runs.values().stream()
                .mapToLong(ward -> ward.passingBytes().getAsLong())
                .sum();
    }

    private static boolean isClear(long growthBytes, Heap heap) {
        return growthBytes > heap.maxBytes() / 64;
    }

    /** The run lets go of its memory in tasks of its own. The others rest meanwhile, so that none runs short or is blamed for that. */
    private void stop(RunWorkers run, Heap heap, CoreTurns turns) throws InterruptedException {
        Ward ward = runs.get(run);
        if (ward != null) {
            for (RunWorkers each : runs.keySet()) {
                each.hold();
            }
            String why = MachineErrors.fullHeap(heap.maxBytes());
            ward.fail().accept(why);
            tripwire.disarm();
            forget(run);
            LOG.warn("stopping a run here: {}", why);
            turns.waitWhile(() -> heap.seemsFull() && Heap.isFull(lastingBytes(heap)), CoreTurns.OVERRUN_MS, TRIAL_MS);
        }
    }
}
