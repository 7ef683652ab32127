package idem.cluster.access;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.index.RecordLog;
import idem.cluster.transport.Principal;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes keep coming to a log whose syncs end only when the test says so. */
class SharedSyncsTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final int CHANGES_PER_SYNC = 8;
    private static final int SYNCS = 4;

    private final HeldDisk disk = new HeldDisk();
    private final ChangeLog log = new ChangeLog(disk);
    private long changes;

    @AfterEach
    void letAllGo() {
        disk.mayEnd.release((int) changes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void allWhoCameDuringOneSyncAreAnsweredByTheNext(boolean succeeds) throws InterruptedException {
        disk.succeeds = succeeds;
        List<CompletableFuture<Boolean>> syncing = keep(1);
        for (int sync = 0; sync < SYNCS; sync++) {
            disk.begun.acquire();
            List<CompletableFuture<Boolean>> waiting = keep(CHANGES_PER_SYNC);
            assertThat(syncing).noneMatch(CompletableFuture::isDone);

            disk.mayEnd.release();

            syncing.forEach(kept -> assertThat(kept).succeedsWithin(PATIENCE).isEqualTo(succeeds));
            syncing = waiting;
        }
    }

    /** Gives each change a thread, as a node does, and returns once the log has them all in memory. */
    private List<CompletableFuture<Boolean>> keep(int count) throws InterruptedException {
        List<CompletableFuture<Boolean>> kept = new ArrayList<>();
        while (kept.size() < count) {
            List<Change> one = List.of(Change.asked(1, changes++, 0, Principal.OWNER, "cancel run 1"));
            kept.add(CompletableFuture.supplyAsync(
                    () -> log.keep(one), Thread.ofPlatform().daemon()::start));
            while (!log.ids().include(ChangeIds.NONE.plus(one))) {
                Thread.sleep(1);
            }
        }
        return kept;
    }

    private static final class HeldDisk implements RecordLog {
        final Semaphore begun = new Semaphore(0);
        final Semaphore mayEnd = new Semaphore(0);
        volatile boolean succeeds;

        @Override
        public void append(byte[] content) {}

        @Override
        public void sync() throws IOException {
            begun.release();
            mayEnd.acquireUninterruptibly();
            if (!succeeds) {
                throw new IOException("the disk failed");
            }
        }

        @Override
        public long length() {
            return 0;
        }

        @Override
        public Contents read(long from, long to, Taker taker) {
            return new Contents(List.of(), false, false);
        }

        @Override
        public Draft beginDraft(long bytes) {
            throw new UnsupportedOperationException();
        }
    }
}
