package idem.cluster.node.watchdog;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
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

    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);

    private final Path file;
    private final int gapTicks;
    private final Executor writer;
    private volatile boolean writing;
    private int ticksSinceStart;
    private double ticksWaited;
    private int patienceTicks = LEAST_PATIENCE_TICKS;

    DiskProbe(Path file, int gapTicks, Executor writer) {
        this.file = file;
        this.gapTicks = gapTicks;
        this.writer = writer;
    }

    /**
     * Says whether the disk is hung.
     *
     * @param stall how much of this tick the write has waited in vain, or nothing if what it waits behind has made progress
     */
    boolean tick(Optional<Duration> stall) {
        ticksSinceStart++;
        if (writing) {
            ticksWaited = stall.map(lost -> ticksWaited + (double) lost.toNanos() / Watchdog.TICK.toNanos())
                    .orElse(0.0);
            return ticksWaited > patienceTicks;
        }
        if (ticksSinceStart >= gapTicks) {
            // A disk that is only slow must not be taken for hung at every checkpoint, so its delays are remembered.
            patienceTicks = Math.clamp(
                    Math.max((long) (2 * ticksWaited), patienceTicks - 1), LEAST_PATIENCE_TICKS, MOST_PATIENCE_TICKS);
            ticksSinceStart = 0;
            ticksWaited = 0;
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

    /** Writing in place needs no room, and syncing it does not wait for the file system's journal. */
    private void write() {
        try {
            Files.write(
                    file, new byte[1], StandardOpenOption.CREATE, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
        } catch (IOException e) {
            LOG.debug("could not write {}", file, e);
        } finally {
            writing = false;
        }
    }
}
