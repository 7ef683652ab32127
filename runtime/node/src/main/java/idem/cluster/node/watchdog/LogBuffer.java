package idem.cluster.node.watchdog;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;

/**
 * Stands in for a node's standard error, so that no thread waits for a log that has stalled. What does not fit is dropped.
 * It allocates nothing once it is made, so it works on a heap that is full.
 */
public final class LogBuffer extends OutputStream {
    static final LogBuffer OF_PROCESS = new LogBuffer(new FileOutputStream(FileDescriptor.err));

    private static final int BYTES = 128 << 10;
    private static final long MOST_DRAIN_MS = 1_000;
    private static final long DRAIN_STEP_MS = 10;

    private final byte[] gap =
            "\n(lines are missing here, since the log was not read in time)\n".getBytes(StandardCharsets.UTF_8);
    private final OutputStream target;
    private byte[] filling = new byte[BYTES];
    private byte[] writing = new byte[BYTES];
    private int filled;
    private boolean overflowed;
    private boolean busy;

    private LogBuffer(OutputStream target) {
        this.target = target;
        Thread.ofPlatform().name("log").daemon().start(this::copy);
    }

    /** Sends all that this process logs through a buffer, which is drained if it exits in good order. */
    public static void install() {
        System.setErr(new PrintStream(OF_PROCESS, false, StandardCharsets.UTF_8));
        Runtime.getRuntime().addShutdownHook(Thread.ofPlatform().unstarted(LogBuffer::drain));
    }

    /** Gives the log a second to take what is left. Call it before the process halts. */
    public static void drain() {
        OF_PROCESS.awaitEmpty();
    }

    @Override
    public void write(int one) {
        write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
        overflowed |= length > filling.length - filled;
        if (!overflowed) {
            System.arraycopy(bytes, offset, filling, filled, length);
            filled += length;
        }
        busy = true;
        notifyAll();
    }

    private synchronized void awaitEmpty() {
        try {
            for (long waitedMs = 0; busy && waitedMs < MOST_DRAIN_MS; waitedMs += DRAIN_STEP_MS) {
                wait(DRAIN_STEP_MS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void copy() {
        while (true) {
            try {
                copyOnce();
            } catch (IOException | OutOfMemoryError _) {
                // The log's disk may be full, and later lines may fare better.
            } catch (InterruptedException e) {
                return;
            }
        }
    }

    private void copyOnce() throws IOException, InterruptedException {
        int length;
        boolean lacking;
        synchronized (this) {
            while (filled == 0 && !overflowed) {
                busy = false;
                wait();
            }
            byte[] full = filling;
            filling = writing;
            writing = full;
            length = filled;
            lacking = overflowed;
            filled = 0;
            overflowed = false;
        }
        target.write(writing, 0, length);
        if (lacking) {
            target.write(gap);
        }
    }
}
