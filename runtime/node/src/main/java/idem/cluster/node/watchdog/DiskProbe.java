package idem.cluster.node.watchdog;

import idem.cluster.node.memory.ThrashingDetector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether a disk has hung, by timing a small synced write now and then. An error is an answer like any other:
 * those who write meet it themselves, but none of them ever learns of a hang.
 *
 * <p>It counts the {@link Watchdog}'s ticks, so time that the process spends paused is not held against the disk. Neither is
 * the time that the write waits behind a thread which is only busy.
 */
final class DiskProbe {
    /** Five seconds. */
    static final int LEAST_PATIENCE_TICKS = 20;

    /** A minute. */
    static final int MOST_PATIENCE_TICKS = 240;

    private static final Duration LOOK_GAP = Duration.ofMillis(20);
    private static final Backlog WRITE = new Backlog(Optional.empty(), () -> true);
    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);

    private final Path file;
    private final int gapTicks;
    private final Executor writer;
    private final Supplier<List<Backlog>> backlogs;
    private volatile boolean writing;

    /** What the probe waits for just now. Each has the whole patience. */
    private volatile Backlog awaited = WRITE;

    private Backlog seen = WRITE;
    private boolean isHung;
    private int ticksSinceStart;
    private long ticksWaited;
    private long mostTicksWaited;
    private int patienceTicks = LEAST_PATIENCE_TICKS;

    /** @param backlogs is called on the {@code writer}, which waits for each of them before it writes */
    DiskProbe(Path file, int gapTicks, Supplier<List<Backlog>> backlogs, Executor writer) {
        this.file = file;
        this.gapTicks = gapTicks;
        this.backlogs = backlogs;
        this.writer = writer;
    }

    /** Says whether the disk is hung. */
    boolean tick() {
        ticksSinceStart++;
        if (writing) {
            Backlog now = awaited;
            long ticks = now.equals(seen) ? ticksWaited + 1 : 1;
            seen = now;
            ticksWaited = now.worker()
                    .map(worker -> Math.min(ticks, worker.stall(Watchdog.TICK).dividedBy(Watchdog.TICK)))
                    .orElse(ticks);
            mostTicksWaited = Math.max(mostTicksWaited, ticksWaited);
            isHung |= ticksWaited > patienceTicks;
            return isHung;
        }

        isHung = false;
        if (ticksSinceStart >= gapTicks) {
            // A disk that is only slow must not be taken for hung at every checkpoint, so its delays are remembered.
            patienceTicks = Math.clamp(
                    Math.max(2 * mostTicksWaited, patienceTicks - 1), LEAST_PATIENCE_TICKS, MOST_PATIENCE_TICKS);
            ticksSinceStart = 0;
            ticksWaited = 0;
            mostTicksWaited = 0;
            start();
        }
        return false;
    }

    private void start() {
        writing = true;
        try {
            writer.execute(this::write);
        } catch (OutOfMemoryError e) {
            writing = false;
        }
    }

    private void awaitBacklogs() {
        try {
            for (Backlog backlog : backlogs.get()) {
                awaited = backlog;
                while (!backlog.isDone().getAsBoolean()) {
                    if (!ThrashingDetector.pause(LOOK_GAP)) {
                        return;
                    }
                }
            }
        } catch (RuntimeException e) {
            LOG.debug("a replica has closed while it was being looked at", e);
        } finally {
            awaited = WRITE;
        }
    }

    /** Writing in place needs no room, and syncing it does not wait for the file system's journal. */
    private void write() {
        try {
            awaitBacklogs();
            Files.write(
                    file, new byte[1], StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
        } catch (IOException | OutOfMemoryError e) {
            LOG.debug("could not write {}", file, e);
        } finally {
            writing = false;
        }
    }
}
