package idem.cluster.node.watchdog;

import idem.cluster.health.Health;
import idem.cluster.node.NodeSettings;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.node.memory.CrashLoopGuard;
import idem.cluster.node.memory.Heap;
import idem.cluster.node.memory.SmallHeapMode;
import idem.cluster.node.memory.ThrashingDetector;
import idem.cluster.transport.Transport;
import idem.engine.host.MachineErrors;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the ways in which a node can half work into the two failures that the cluster knows. While its disk hangs, the
 * node is cut off. When it has lost a core, its heap, a class, a lock or its data folder for good, it restarts.
 */
public final class Watchdog implements AutoCloseable {
    static final Duration TICK = Duration.ofMillis(250);

    /** Hundreds of crowded nodes share one disk. */
    private static final int TICKS_BETWEEN_PROBES = SmallHeapMode.isCrowded() ? 40 : 4;

    private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);

    private final NodeSettings settings;
    private final Transport transport;
    private final Health health;
    private final Supplier<Optional<String>> breakdown;
    private final CrashLoopGuard suspects;
    private final DiskProbe disk;

    /** A starved machine takes long to start a thread, and that is no fault of its disk. */
    private final ExecutorService prober = new ThreadPoolExecutor(
            0,
            1,
            2,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("disk-probe").daemon().factory());

    private final Thread thread = Thread.ofPlatform().name("watchdog").daemon().unstarted(this::run);
    private final byte[] outOfHeap = Restart.lastWords("its heap stays full, and it does little but collect garbage");
    private final ThrashingDetector thrashing;
    private final DisabledClasses disabledClasses = new DisabledClasses();
    /** Prepared before there is any run, since a heap can fill between two ticks. */
    private final @Nullable Restart restart;

    private volatile boolean vanished;
    private @Nullable Throwable failedCheck;
    private boolean withdrawn;
    private boolean isolated;

    /**
     * @param breakdown says what is wrong, once only a restart can mend it
     * @param backlogs lists what the probe of the disk must wait behind
     */
    public Watchdog(
            NodeSettings settings,
            DataFolder data,
            Transport transport,
            Health health,
            Supplier<Optional<String>> breakdown,
            Supplier<List<Backlog>> backlogs,
            CrashLoopGuard suspects,
            LongSupplier nanoClock) {
        this.suspects = suspects;
        this.settings = settings;
        this.transport = transport;
        this.health = health;
        this.breakdown = breakdown;
        this.thrashing = new ThrashingDetector(nanoClock);
        // Linking a call allocates, so these are made once now.
        var _ = Heap.isFull(Heap.usedBytes());
        this.restart = settings.ownsProcess() ? new Restart() : null;
        this.disk = new DiskProbe(
                data.probe(),
                TICKS_BETWEEN_PROBES,
                backlogs,
                probe -> prober.execute(() -> {
                    try {
                        vanished = data.hasVanished();
                    } finally {
                        probe.run();
                    }
                }));
    }

    public void start() {
        thread.start();
    }

    /** Any thread may call it, and it allocates nothing. */
    public void restartForFullHeap() {
        restartForMemory(outOfHeap, true);
    }

    public void stackRanOut() {
        disabledClasses.stackRanOut();
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void run() {
        while (ThrashingDetector.pause(TICK)) {
            try {
                reviewFailedCheck();
                // On a full heap each allocation costs a whole collection, so the other checks wait.
                if (!thrashing.tick()) {
                    breakdown
                            .get()
                            .or(() -> Optional.of("its data folder has vanished, or a part of it")
                                    .filter(_ -> vanished))
                            .ifPresent(why -> restart(Restart.lastWords(why)));
                    watchDisk();
                    if (restart != null) {
                        disabledClasses.tick().ifPresent(this::restartFor);
                    }
                } else if (thrashing.hasLasted()) {
                    restartForMemory(outOfHeap, Heap.isFull(Heap.usedBytes()));
                }
            } catch (OutOfMemoryError e) {
                // Watching the heap needs no memory, and comes first in the next round.
            } catch (LinkageError | RuntimeException e) {
                // What the checks themselves need may be what is disabled.
                failedCheck = e;
            }
        }
        prober.shutdownNow();
    }

    private void reviewFailedCheck() {
        Throwable failure = failedCheck;
        if (failure != null) {
            failedCheck = null;
            MachineErrors.disabledClass(failure).ifPresent(this::restartFor);
            aside(() -> LOG.warn("one of the node's checks of itself failed", failure));
        }
    }

    private void restartFor(String disabledClass) {
        restartForMemory(Restart.lastWords(MachineErrors.whyDisabled(disabledClass)), false);
    }

    private synchronized void restartForMemory(byte[] lastWords, boolean isHeapFull) {
        if (restart != null) {
            suspects.suspectRuns(isHeapFull);
            restart(lastWords);
        }
    }

    private synchronized void restart(byte[] lastWords) {
        if (restart != null) {
            restart.now(lastWords, suspects.noteForNextLife());
        }
    }

    /** A restart would not do: a process can't end while one of its threads waits for the disk. */
    private void watchDisk() {
        boolean hung = disk.tick();
        if (hung != withdrawn) {
            // The leader has a tick in which to hear of it.
            health.withdraw(hung);
            withdrawn = hung;
        } else if (hung != isolated) {
            transport.isolate(hung);
            isolated = hung;
            String news = hung
                    ? "or the control thread does not answer, so the node keeps out of the cluster until it does"
                    : "answers again";
            aside(() -> LOG.warn("{}: the disk of {} {}", settings.address(), settings.data(), news));
        }
    }

    /** For what may never return, which includes writing to a log on the same disk. */
    private void aside(Runnable task) {
        Thread.ofPlatform().name("disk-probe").daemon().start(task);
    }
}
