package idem.cluster.consensus.ratis;

import idem.cluster.consensus.Fence;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterId;
import idem.cluster.time.Tasks;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.CodeInjectionForTesting;

/** One real replica of three. The test speaks for the other two, which lead in turn. */
final class LoneFollower implements AutoCloseable {
    static final String LOG_WRITER_STARTS = "SegmentedRaftLogWorker.runWorker";

    final RatisReplica voter;

    private final List<VoterId> replicas;
    private final Transport transport;

    LoneFollower(Path folder) throws IOException {
        this(folder, true, () -> {});
    }

    /** @param isFounder if not, it is a new replica, which knows of no voters yet */
    LoneFollower(Path folder, boolean isFounder, Runnable onChange) throws IOException {
        ClusterConfig config = ClusterConfig.onLoopback(FreePorts.onLoopback(3));
        replicas = VoterId.founding(config);
        transport = Transport.client(config);
        voter = new RatisReplica(
                replicas.getFirst(),
                folder,
                isFounder ? replicas : List.of(),
                3,
                Fence.open(System::nanoTime),
                new Calls(transport),
                onChange);
    }

    /** Keeps the replicas that are made from now on from writing their logs. */
    static void stallLogsUntil(CompletableFuture<?> diskWakes) {
        CodeInjectionForTesting.put(LOG_WRITER_STARTS, (_, _, _) -> {
            diskWakes.join();
            return true;
        });
    }

    RaftServer.Division division() throws ReflectiveOperationException {
        Field division = RatisReplica.class.getDeclaredField("division");
        division.setAccessible(true);
        return (RaftServer.Division) division.get(voter);
    }

    /** Sends the first entry of the log from the leader of {@code term}, and says whether it was confirmed. */
    CompletableFuture<Boolean> append(int term) {
        return send(firstEntry(term));
    }

    AppendEntriesRequestProto.Builder firstEntry(int term) {
        return heartbeat(term)
                .addEntries(LogEntryProto.newBuilder()
                        .setTerm(term)
                        .setIndex(0)
                        .setMetadataEntry(MetadataProto.getDefaultInstance()));
    }

    AppendEntriesRequestProto.Builder heartbeat(int term) {
        VoterId leader = replicas.get(2 - term % 2);
        return AppendEntriesRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(RaftPeerId.valueOf(leader.id()).toByteString())
                        .setReplyId(RaftPeerId.valueOf(voter.replica().id()).toByteString())
                        .setRaftGroupId(RaftGroupIdProto.newBuilder()
                                .setId(RaftGroupId.valueOf(new UUID(0, 1)).toByteString())))
                .setLeaderTerm(term)
                .setLeaderCommit(-1);
    }

    CompletableFuture<Boolean> send(AppendEntriesRequestProto.Builder request) {
        var call = new Request.Raft(
                voter.replica().id(), Request.Raft.Kind.APPEND, request.build().toByteArray());
        return Tasks.call(
                        () -> AppendEntriesReplyProto.parseFrom(voter.deliver(call)),
                        Thread.ofPlatform().daemon()::start)
                .handle((reply, failure) ->
                        failure == null && reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS);
    }

    /** Sends a new replica the start of the log, in which only the other two are voters. */
    CompletableFuture<Boolean> beginCatchingUp() {
        AppendEntriesRequestProto.Builder request = firstEntry(1).setInitializing(true);
        request.getEntriesBuilder(0).setConfigurationEntry(theOtherTwo());
        return send(request);
    }

    RaftConfigurationProto.Builder theOtherTwo() {
        RaftConfigurationProto.Builder voters = RaftConfigurationProto.newBuilder();
        for (VoterId other : replicas.subList(1, 3)) {
            voters.addPeersBuilder()
                    .setId(RaftPeerId.valueOf(other.id()).toByteString())
                    .setAddress(other.address().toString())
                    .setStartupRole(RaftPeerRole.FOLLOWER);
        }
        return voters;
    }

    /** Asks for its vote for a candidate whose log is ahead of its own. */
    boolean votesFor(int candidate, int term) throws IOException {
        return answer(candidate, term, Request.Raft.Kind.VOTE).getServerReply().getSuccess();
    }

    RequestVoteReplyProto answer(int candidate, int term, Request.Raft.Kind kind) throws IOException {
        RequestVoteRequestProto request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(heartbeat(candidate).getServerRequest())
                .setCandidateTerm(term)
                .setCandidateLastEntry(TermIndexProto.newBuilder().setTerm(1).setIndex(5))
                .build();
        byte[] reply = voter.deliver(new Request.Raft(voter.replica().id(), kind, request.toByteArray()));
        return RequestVoteReplyProto.parseFrom(reply);
    }

    @Override
    public void close() throws IOException {
        voter.close();
        transport.close();
    }
}
