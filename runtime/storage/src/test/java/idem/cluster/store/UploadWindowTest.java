package idem.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.time.Loop;
import idem.cluster.time.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class UploadWindowTest {
    private static final long MS = 1_000_000;
    private static final int PIECES = 400;

    private final VirtualLoop loop = new VirtualLoop();
    private UploadWindow window = new UploadWindow(loop, 1);
    private final List<Long> queuedNs = new ArrayList<>();
    private long sentBytes;
    private long linkFreeNs;

    @Test
    void aSlowLinkIsKeptBusyButNeverHasMuchQueued() {
        upload(30, 4 * MS);

        assertThat(queuedNs).hasSize(PIECES).allMatch(waitNs -> waitNs < 40 * MS);
        assertThat(30 * sentBytes).isGreaterThan(loop.nowNs * 2 / 3);
    }

    @Test
    void aFastLinkThatIsLongGetsAWideWindow() {
        upload(1, 40 * MS);

        assertThat(sentBytes).isGreaterThan(8L * UploadWindow.LEAST_BYTES * (loop.nowNs / (40 * MS)));
    }

    @Test
    void aHolderWithManyCoresGetsWholePiecesHoweverLongTheyQueue() {
        window = new UploadWindow(loop, 8);
        upload(30, 4 * MS);

        assertThat(sentBytes).isEqualTo((long) PIECES * BlobRequest.PIECE_BYTES);
    }

    @Test
    void aDiskThatIsSlowToSyncHoldsUpEachPieceOnlyBriefly() {
        long syncNs = 10_000 * MS;
        upload(1, syncNs);

        assertThat(loop.nowNs).isLessThanOrEqualTo(PIECES * UploadWindow.MOST_HOLD.toNanos() + syncNs);
    }

    private void upload(long nsPerByte, long answerNs) {
        for (int piece = 0; piece < PIECES; piece++) {
            window.enter(bytes -> {
                sentBytes += bytes;
                linkFreeNs = Math.max(linkFreeNs, loop.nowNs) + nsPerByte * bytes;
                queuedNs.add(linkFreeNs - loop.nowNs);
                return loop.pause(Duration.ofNanos(linkFreeNs - loop.nowNs + answerNs))
                        .thenApply(_ -> new BlobAnswer.Done());
            });
        }
        loop.runOut();
    }

    private static final class VirtualLoop implements Loop {
        private record Due(long atNs, Runnable task) {}

        private final Queue<Due> tasks = new PriorityQueue<>(Comparator.comparingLong(Due::atNs));
        long nowNs;

        void runOut() {
            for (Due next = tasks.poll(); next != null; next = tasks.poll()) {
                nowNs = next.atNs;
                next.task.run();
            }
        }

        @Override
        public long nanoTime() {
            return nowNs;
        }

        @Override
        public RandomGenerator random() {
            return new SplittableRandom(nowNs);
        }

        @Override
        public void execute(Runnable task) {
            after(Duration.ZERO, task);
        }

        @Override
        public Timer after(Duration delay, Runnable task) {
            var due = new Due(nowNs + delay.toNanos(), task);
            tasks.add(due);
            return () -> tasks.remove(due);
        }

        @Override
        public <T> CompletableFuture<T> offload(Callable<T> work) {
            return Tasks.call(work, this);
        }

        @Override
        public void close() {
            tasks.clear();
        }
    }
}
