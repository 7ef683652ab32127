package idem.cluster.node;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fails the run that fills the heap, before the node's other runs and its seat go short.
 *
 * <p>The JVM does not say whose objects are live, and the run that allocates most may keep nothing. So when several
 * runs could be to blame, each has the cores to itself for a moment, and the one under which the heap grows most fails.
 */
final class MemoryGuard implements AutoCloseable {
    private static final long POLL_MS = 10;
    private static final long TRIAL_MS = 200;
    /** A failed run needs a moment to let go of its memory, in which no other must be blamed for it. */
    private static final long SETTLE_MS = 1000;

    private static final Logger LOG = LoggerFactory.getLogger(MemoryGuard.class);

    private final Map<RunWorkers, Consumer<String>> runs = new ConcurrentHashMap<>();
    private @Nullable Thread thread;

    /** The thread and the heap's reserve exist only while there are runs. */
    synchronized void watch(RunWorkers run, Consumer<String> fail) {
        runs.put(run, fail);
        if (thread == null) {
            thread = Thread.ofPlatform().name("memory-guard").daemon().start(this::run);
        }
    }

    void forget(RunWorkers run) {
        runs.remove(run);
        run.release();
    }

    @Override
    public void close() {
        runs.clear();
    }

    private synchronized boolean isNeeded() {
        if (runs.isEmpty()) {
            thread = null;
        }
        return thread != null;
    }

    private void run() {
        Heap heap = new Heap();
        while (isNeeded()) {
            try {
                guard(heap);
            } catch (OutOfMemoryError e) {
                heap.dropReserve();
            } catch (InterruptedException e) {
                return;
            }
        }
    }

    private void guard(Heap heap) throws InterruptedException {
        for (RunWorkers run : runs.keySet()) {
            if (run.isStarved()) {
                fail(run, heap);
            }
        }
        if (heap.watch(POLL_MS)) {
            heap.dropReserve();
            List<RunWorkers> all = List.copyOf(runs.keySet());
            try {
                all.forEach(RunWorkers::hold);
                Optional<RunWorkers> culprit = culprit(all, heap);
                if (culprit.isPresent()) {
                    fail(culprit.get(), heap);
                    culprit.get().release();
                    Thread.sleep(SETTLE_MS);
                }
            } finally {
                all.forEach(RunWorkers::release);
            }
        }
    }

    private static Optional<RunWorkers> culprit(List<RunWorkers> all, Heap heap) throws InterruptedException {
        // A run can't hold more than it has ever allocated.
        List<RunWorkers> suspects = all.stream()
                .filter(run -> run.allocatedBytes() > heap.maxBytes() / (4L * all.size()))
                .toList();
        if (suspects.size() <= 1) {
            return suspects.stream()
                    .findAny()
                    .or(() -> all.stream().max(Comparator.comparingLong(RunWorkers::allocatedBytes)));
        }
        Map<RunWorkers, Long> growth = new HashMap<>();
        long liveBytes = heap.liveBytes();
        for (RunWorkers suspect : suspects) {
            runAlone(suspect, (heap.maxBytes() - liveBytes) / 4);
            long before = liveBytes;
            liveBytes = heap.liveBytes();
            growth.put(suspect, liveBytes - before);
        }
        return suspects.stream().max(Comparator.comparing(growth::get));
    }

    /** Lets a run work until its time is up, or until it has allocated as much as the heap can safely lose. */
    private static void runAlone(RunWorkers run, long budgetBytes) throws InterruptedException {
        long limitBytes = run.allocatedBytes() + budgetBytes;
        run.release();
        for (long ms = 0; ms < TRIAL_MS && run.allocatedBytes() < limitBytes; ms++) {
            Thread.sleep(1);
        }
        run.hold();
    }

    private void fail(RunWorkers run, Heap heap) {
        Consumer<String> fail = runs.get(run);
        if (fail != null) {
            String why = "the program ran a node out of memory (its heap is " + (heap.maxBytes() >> 20)
                    + " MiB); give the nodes larger heaps, add nodes, or make the program keep less";
            fail.accept(why);
            runs.remove(run);
            LOG.warn("failing a run: {}", why);
        }
    }
}
