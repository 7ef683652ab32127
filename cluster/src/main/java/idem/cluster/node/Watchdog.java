package idem.cluster.node;

import idem.cluster.net.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the ways in which a node can half work into the two failures that the cluster knows. While its disk hangs, the
 * node is cut off. When it has lost a core, its heap or a lock for good, it restarts.
 */
final class Watchdog implements AutoCloseable {
    private static final Duration TICK = Duration.ofMillis(250);

    /** Hundreds of crowded nodes share one disk. */
    private static final int TICKS_BETWEEN_PROBES = Crowding.isCrowded() ? 40 : 4;

    /** Preparing a restart takes time and memory, which a node that never comes near trouble is spared. */
    private static final double WATCHED_HEAP_SHARE = 0.5;

    private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);

    private final NodeSettings settings;
    private final Transport transport;
    private final Supplier<Optional<String>> breakdown;
    private final LongSupplier nanoClock;
    private final DiskProbe disk;
    private final Thread thread = Thread.ofPlatform().name("watchdog").daemon().unstarted(this::run);
    private final byte[] outOfHeap = Restart.lastWords("its heap stays full, and it does little but collect garbage");
    private @Nullable Restart restart;
    private @Nullable Thrashing thrashing;
    private boolean isolated;

    /** @param breakdown says what is wrong, once only a restart can mend it */
    Watchdog(
            NodeSettings settings,
            Path probe,
            Transport transport,
            Supplier<Optional<String>> breakdown,
            LongSupplier nanoClock) {
        this.settings = settings;
        this.transport = transport;
        this.breakdown = breakdown;
        this.nanoClock = nanoClock;
        this.disk = new DiskProbe(probe, TICKS_BETWEEN_PROBES, this::aside);
    }

    void start() {
        thread.start();
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void run() {
        while (true) {
            try {
                Thread.sleep(TICK);
                if (settings.ownsProcess()) {
                    watchHeap();
                }
                breakdown
                        .get()
                        .filter(_ -> settings.ownsProcess())
                        .ifPresent(why -> restart().now(Restart.lastWords(why)));
                watchDisk();
            } catch (OutOfMemoryError | IllegalStateException e) {
                // Watching the heap needs no memory once it has begun, and it comes first in the next round.
            } catch (InterruptedException e) {
                return;
            }
        }
    }

    private void watchHeap() {
        if (thrashing == null && Thrashing.heapShareInUse() > WATCHED_HEAP_SHARE) {
            thrashing = new Thrashing(nanoClock);
        }
        if (thrashing != null) {
            Restart prepared = restart();
            if (thrashing.tick()) {
                prepared.now(outOfHeap);
            }
        }
    }

    private Restart restart() {
        if (restart == null) {
            restart = new Restart();
        }
        return restart;
    }

    /** A restart would not do: a process can't end while one of its threads waits for the disk. */
    private void watchDisk() {
        boolean hung = disk.tick();
        if (hung != isolated) {
            transport.isolate(hung);
            isolated = hung;
            String news =
                    hung ? "does not answer, so the node keeps out of the cluster until it does" : "answers again";
            aside(() -> LOG.warn("{}: the disk of {} {}", settings.address(), settings.data(), news));
        }
    }

    /** For what may never return, which includes writing to a log on the same disk. */
    private void aside(Runnable task) {
        Thread.ofPlatform().name("disk-probe").daemon().start(task);
    }
}
