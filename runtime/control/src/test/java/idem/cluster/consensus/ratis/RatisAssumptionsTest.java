package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.LogPosition;
import idem.cluster.time.Tasks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * What {@link AppendSerializer} takes Ratis to do, though its API promises none of it. Each test calls Ratis directly. If one fails
 * after an upgrade, a replica may confirm what it then loses. Rethink that class, and not the test.
 */
@Timeout(60)
class RatisAssumptionsTest {
    private static final Duration A_WHILE = Duration.ofMillis(300);

    @TempDir
    Path folder;

    private final CompletableFuture<Void> diskWakes = new CompletableFuture<>();
    private LoneFollower follower;
    private RaftServer.Division replica;
    private RaftServer server;

    @BeforeEach
    void startAReplicaWhoseDiskSleeps() throws IOException, ReflectiveOperationException {
        LoneFollower.stallLogsUntil(diskWakes);
        follower = new LoneFollower(folder);
        replica = follower.division();
        server = replica.getRaftServer();
        server.appendEntries(follower.heartbeat(1).build());
    }

    @AfterEach
    void stop() throws IOException {
        CodeInjectionForTesting.remove(LoneFollower.LOG_WRITER_STARTS);
        diskWakes.complete(null);
        follower.close();
    }

    /** The other tests see only what is known to matter. The races that {@code AppendSerializer} closes were found by reading. */
    @Test
    void thisIsTheVersionThatWasRead() {
        assertThat(server.getClass()
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .getPath())
                .as("read RaftServerImpl's appendEntriesAsync and requestVote, and SegmentedRaftLog's append, against"
                        + " the comments in Intake, Quorum, Mandate and Voter; then name the new version here")
                .endsWith("ratis-server-3.3.0.jar");
    }

    @Test
    void aVoteWaitsForTheDivisionsMonitor() {
        assertItWaitsForTheMonitor(() -> server.requestVote(candidateOfTermTwo()));
    }

    @Test
    void aNewLeaderWaitsForTheDivisionsMonitor() {
        assertItWaitsForTheMonitor(
                () -> server.appendEntries(follower.heartbeat(2).build()));
    }

    @Test
    void anAppendChangesTheLogInItsCallersThreadAndIsAnsweredOnlyOnceItIsWritten() throws IOException {
        CompletableFuture<AppendEntriesReplyProto> answer;
        synchronized (replica) {
            answer = server.appendEntriesAsync(follower.firstEntry(1).build());
            assertThat(follower.voter.report().log()).isEqualTo(new LogPosition(1, 0));
        }
        assertThat(answer.copy()).failsWithin(A_WHILE);
        assertThat(replica.getRaftLog().getFlushIndex()).isNegative();

        diskWakes.complete(null);
        assertThat(answer.join().getResult()).isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
        assertThat(replica.getRaftLog().getFlushIndex()).isZero();
    }

    private RequestVoteRequestProto candidateOfTermTwo() {
        return RequestVoteRequestProto.newBuilder()
                .setServerRequest(follower.heartbeat(1).getServerRequest())
                .setCandidateTerm(2)
                .build();
    }

    private void assertItWaitsForTheMonitor(Callable<?> callOfTermTwo) {
        CompletableFuture<?> call;
        synchronized (replica) {
            call = Tasks.call(callOfTermTwo, task -> Thread.ofPlatform().start(task));
            assertThat(call.copy()).failsWithin(A_WHILE);
            assertThat(replica.getInfo().getCurrentTerm()).isEqualTo(1);
        }
        call.join();
        assertThat(replica.getInfo().getCurrentTerm()).isEqualTo(2);
    }
}
