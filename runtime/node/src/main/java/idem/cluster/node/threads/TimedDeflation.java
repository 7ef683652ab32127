package idem.cluster.node.threads;

import idem.cluster.speed.FixedWork;
import idem.cluster.speed.Timing;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.zip.Deflater;

/**
 * A real node's {@link FixedWork}. It compresses some text, in native code, so its speed does not depend on what the JIT has
 * compiled. It runs on the caller's thread, and only one thread may call it.
 */
public final class TimedDeflation implements FixedWork, AutoCloseable {
    private static final int PIECE_BYTES = 16 << 10;
    private static final int LETTERS = 16;

    /** On some systems the clocks of CPU time move in long steps, so the thread may seem to have had none. */
    private static final double LEAST_SHARE = 1.0 / 16;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final Deflater deflater = new Deflater(Deflater.BEST_SPEED);
    private final ByteBuffer text = ByteBuffer.allocateDirect(PIECE_BYTES);
    private final ByteBuffer packed = ByteBuffer.allocateDirect(2 * PIECE_BYTES);

    public TimedDeflation() {
        new SplittableRandom(0).ints(PIECE_BYTES, 0, LETTERS).forEach(letter -> text.put((byte) letter));
    }

    @Override
    public CompletableFuture<Timing> time(int pieces) {
        long processNs = ProcessClock.cpuNs();
        long threadNs = threads.getCurrentThreadCpuTime();
        long startNs = System.nanoTime();
        int done = 0;
        do {
            deflater.reset();
            deflater.setInput(text.rewind());
            deflater.finish();
            deflater.deflate(packed.clear());
        } while (++done < pieces && System.nanoTime() - startNs < LONGEST.toNanos());
        long elapsedNs = (System.nanoTime() - startNs) * PIECES / done;
        double share = shareOfACore(threads.getCurrentThreadCpuTime() - threadNs, ProcessClock.cpuNs() - processNs);
        return CompletableFuture.completedFuture(new Timing(elapsedNs, (long) (share * (double) elapsedNs)));
    }

    @Override
    public long cpuNs() {
        return ProcessClock.cpuNs();
    }

    @Override
    public void close() {
        deflater.close();
    }

    /** Returns what this thread got of one core's part of all that the process got. */
    private static double shareOfACore(long threadNs, long processNs) {
        double cores = Runtime.getRuntime().availableProcessors();
        return processNs <= 0 ? 1 : Math.clamp(cores * (double) threadNs / (double) processNs, LEAST_SHARE, 1);
    }
}
