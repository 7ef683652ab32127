package idem.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.net.ClusterConfig;
import idem.cluster.net.FreePorts;
import idem.cluster.net.Transport;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.Seat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A follower is sent a second append while its disk is still busy with the first. */
@Timeout(60)
class SlowLogTest {
    private static final String LOG_WRITER_STARTS = "SegmentedRaftLogWorker.runWorker";
    private static final String APPEND_STARTS = "RaftServerImpl.appendEntries";

    @TempDir
    Path folder;

    private final CompletableFuture<Void> diskWakes = new CompletableFuture<>();
    private List<Seat> seats;
    private Transport transport;
    private Voter follower;
    private CompletableFuture<Boolean> first;

    @BeforeEach
    void stallTheFirstAppend() throws IOException, InterruptedException {
        CodeInjectionForTesting.put(LOG_WRITER_STARTS, (_, _, _) -> {
            diskWakes.join();
            return true;
        });
        ClusterConfig config = ClusterConfig.onLoopback(FreePorts.onLoopback(3));
        seats = Seat.founding(config);
        transport = Transport.client(config);
        follower = new Voter(seats.getFirst(), folder, seats, 3, Fence.open(), new Calls(transport), () -> {});
        first = append(1);
        while (follower.report().log().index() < 0) {
            Thread.sleep(10);
        }
    }

    @AfterEach
    void stop() throws IOException {
        CodeInjectionForTesting.remove(LOG_WRITER_STARTS);
        CodeInjectionForTesting.remove(APPEND_STARTS);
        diskWakes.complete(null);
        follower.close();
        transport.close();
    }

    @Test
    void aNewLeadersEntryIsConfirmedOnlyOnceItHasReplacedTheOldLeaders() throws InterruptedException {
        CompletableFuture<Boolean> confirmed = append(2);
        Thread.sleep(500);
        assertThat(confirmed.getNow(false)).isFalse();

        diskWakes.complete(null);
        while (!confirmed.join()) {
            confirmed = append(2);
        }
        assertThat(follower.report().log()).isEqualTo(new LogPosition(2, 0));
    }

    @Test
    void aRepeatIsNotConfirmedBeforeItIsSynced() {
        assertThat(append(1)
                        .completeOnTimeout(false, 500, TimeUnit.MILLISECONDS)
                        .join())
                .isFalse();
    }

    @Test
    void anAppendIsNotConfirmedOnceItsTermIsOver() {
        send(2, List.of()).join();
        diskWakes.complete(null);
        assertThat(first.join()).isFalse();
    }

    @Test
    void nothingIsConfirmedAfterAWriteHasFailed() {
        diskWakes.complete(null);
        assertThat(first.join()).isTrue();
        CodeInjectionForTesting.put(APPEND_STARTS, (seat, _, _) -> {
            if (seat.toString().equals(follower.seat().id())) {
                throw new UncheckedIOException(new IOException("the disk has failed"));
            }
            return true;
        });
        assertThat(append(2).join()).isFalse();
        CodeInjectionForTesting.remove(APPEND_STARTS);

        assertThat(append(2).join()).isFalse();
        assertThat(follower.isAlive()).isFalse();
    }

    private CompletableFuture<Boolean> append(int term) {
        return send(
                term,
                List.of(LogEntryProto.newBuilder()
                        .setTerm(term)
                        .setIndex(0)
                        .setMetadataEntry(MetadataProto.getDefaultInstance())
                        .build()));
    }

    /** Sends the start of the log from the leader of {@code term}, and says whether it was confirmed. */
    private CompletableFuture<Boolean> send(int term, List<LogEntryProto> entries) {
        var request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(RaftPeerId.valueOf(seats.get(term).id()).toByteString())
                        .setReplyId(RaftPeerId.valueOf(follower.seat().id()).toByteString())
                        .setRaftGroupId(RaftGroupIdProto.newBuilder()
                                .setId(RaftGroupId.valueOf(new UUID(0, 1)).toByteString())))
                .setLeaderTerm(term)
                .setLeaderCommit(-1)
                .addAllEntries(entries)
                .build();
        var call = new Request.Raft(follower.seat().id(), Request.Raft.Kind.APPEND, request.toByteArray());
        return Tasks.call(() -> AppendEntriesReplyProto.parseFrom(follower.deliver(call)), Thread::startVirtualThread)
                .handle((reply, failure) ->
                        failure == null && reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS);
    }
}
