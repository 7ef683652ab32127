package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.LogPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A follower is sent a second append while its disk is still busy with the first. */
@Timeout(60)
class SlowLogTest {
    private static final String APPEND_STARTS = "RaftServerImpl.appendEntries";

    @TempDir
    Path folder;

    private final CompletableFuture<Void> diskWakes = new CompletableFuture<>();
    private LoneFollower follower;
    private CompletableFuture<Boolean> first;

    @BeforeEach
    void stallTheFirstAppend() throws IOException, InterruptedException {
        LoneFollower.stallLogsUntil(diskWakes);
        follower = new LoneFollower(folder);
        first = follower.append(1);
        while (follower.voter.report().log().index() < 0) {
            Thread.sleep(10);
        }
    }

    @AfterEach
    void stop() throws IOException {
        CodeInjectionForTesting.remove(LoneFollower.LOG_WRITER_STARTS);
        CodeInjectionForTesting.remove(APPEND_STARTS);
        diskWakes.complete(null);
        follower.close();
    }

    @Test
    void aNewLeadersEntryIsConfirmedOnlyOnceItHasReplacedTheOldLeaders() throws InterruptedException {
        CompletableFuture<Boolean> confirmed = follower.append(2);
        Thread.sleep(500);
        assertThat(confirmed.getNow(false)).isFalse();

        diskWakes.complete(null);
        while (!confirmed.join()) {
            confirmed = follower.append(2);
        }
        assertThat(follower.voter.report().log()).isEqualTo(new LogPosition(2, 0));
    }

    @Test
    void aRepeatIsNotConfirmedBeforeItIsSynced() {
        assertThat(follower.append(1)
                        .completeOnTimeout(false, 500, TimeUnit.MILLISECONDS)
                        .join())
                .isFalse();
    }

    @Test
    void anAppendIsNotConfirmedOnceItsTermIsOver() {
        follower.send(follower.heartbeat(2)).join();
        diskWakes.complete(null);
        assertThat(first.join()).isFalse();
    }

    @Test
    void nothingIsConfirmedAfterAWriteHasFailed() {
        diskWakes.complete(null);
        assertThat(first.join()).isTrue();
        CodeInjectionForTesting.put(APPEND_STARTS, (replica, _, _) -> {
            if (replica.toString().equals(follower.voter.replica().id())) {
                throw new UncheckedIOException(new IOException("the disk has failed"));
            }
            return true;
        });
        assertThat(follower.append(2).join()).isFalse();
        CodeInjectionForTesting.remove(APPEND_STARTS);

        assertThat(follower.append(2).join()).isFalse();
        assertThat(follower.voter.isAlive()).isFalse();
    }
}
