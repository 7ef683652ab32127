package idem.cluster.consensus.ratis;

import idem.cluster.consensus.Fence;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterId;
import idem.cluster.protocol.VoterReport;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/**
 * Carries one replica's Raft calls over the node's transport, in both directions, as far as its {@link Fence} allows. Whatever
 * a call commits the replica to is in its {@link VoteFile} first.
 */
final class CarriedRpc implements RaftServerRpc, ServerFactory {
    /** Ratis makes this by reflection, from its name, and then hands it the parameters. */
    static final class Type implements RpcType {
        @Override
        public String name() {
            return Type.class.getName();
        }

        @Override
        public RpcFactory newFactory(Parameters parameters) {
            return parameters.getNonNull(name(), CarriedRpc.class);
        }
    }

    private final VoterId replica;
    private final Calls calls;
    private final Fence fence;
    private final VoterStorage files;
    private final VoteFile vote;
    private final Supplier<VoterReport> own;
    private final Supplier<Set<Long>> nonces;
    private final UnknownCandidates unknownCandidates;
    private final AppendSerializer appendSerializer = new AppendSerializer();
    private final EntryParts parts = new EntryParts();
    private final Map<String, Long> takenBytes = new ConcurrentHashMap<>();
    private final Function<RaftPeerId, Optional<Address>> configured;
    private final BooleanSupplier isPatient;
    /** Ratis names a replica here before it joins the configuration. */
    private final Map<RaftPeerId, Address> introduced = new ConcurrentHashMap<>();

    CarriedRpc(
            VoterId replica,
            Calls calls,
            Fence fence,
            VoterStorage files,
            Supplier<VoterReport> own,
            Supplier<Set<Long>> nonces,
            UnknownCandidates unknownCandidates,
            Function<RaftPeerId, Optional<Address>> configured,
            BooleanSupplier isPatient) {
        this.isPatient = isPatient;
        this.replica = replica;
        this.calls = calls;
        this.fence = fence;
        this.files = files;
        this.vote = files.vote();
        this.own = own;
        this.nonces = nonces;
        this.unknownCandidates = unknownCandidates;
        this.configured = configured;
    }

    Parameters asParameters() {
        Parameters parameters = new Parameters();
        parameters.put(getRpcType().name(), this, CarriedRpc.class);
        return parameters;
    }

    /** Hands a peer's call to this replica's server, and blocks until it has answered. */
    byte[] deliver(Request.Raft call, RaftServer server) throws IOException {
        MessageLite reply = switch (call.kind()) {
            case VOTE, VOTE_FOR_ESTABLISHED -> {
                RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(call.body());
                require(admits(request));
                Consumer<Address> onGranted = timerOf(request);
                String candidate = request.getServerRequest().getRequestorId().toStringUtf8();
                RequestVoteReplyProto answer =
                        call.kind() == Request.Raft.Kind.VOTE_FOR_ESTABLISHED && unknownCandidates.include(candidate)
                                ? unknownCandidates.judge(request, logOf(request), server)
                                : leaveToRatis(request, server);
                fence.promise(vote.current().term(), own.get().log());
                if (answer.getServerReply().getSuccess()) {
                    onGranted.accept(replica.address());
                }
                yield answer;
            }
            case APPEND -> appendForLeader(AppendEntriesRequestProto.parseFrom(call.body()), server);
            case APPEND_PART -> parts.receive(call.body(), request -> appendForLeader(request, server));
            case SNAPSHOT -> {
                InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(call.body());
                follow(request.getServerRequest(), request.getLeaderTerm());
                InstallSnapshotReplyProto answer = appendSerializer.install(request, server);
                fence.promise(request.getLeaderTerm(), own.get().log());
                yield answer;
            }
            case ELECTION -> server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(call.body()));
            case RELAYED_LOG -> {
                AppendEntriesRequestProto batch = AppendEntriesRequestProto.parseFrom(call.body());
                // Whatever is committed in a log is also in every log that ends later, so nothing is lost.
                yield append(batch, log -> log.isBefore(endOf(batch)), server);
            }
            case RELAYED_SNAPSHOT -> installRelayed(InstallSnapshotRequestProto.parseFrom(call.body()), server);
        };
        return reply.toByteArray();
    }

    /** Logs entries that no leader has sent, if {@code fit} holds for the end of the log. */
    AppendEntriesReplyProto append(AppendEntriesRequestProto batch, Predicate<LogPosition> fit, RaftServer server)
            throws IOException {
        AppendEntriesRequestProto beat = heartbeatFor(batch.getServerRequest(), endOf(batch), server);
        AppendEntriesRequestProto request = batch.toBuilder().mergeFrom(beat).build();
        return appendSerializer.withoutLeader(
                beat, server, () -> fit.test(own.get().log()), () -> appendSerializer.append(request, server));
    }

    /** See {@link idem.cluster.consensus.Replica#bytesTakenBy}. */
    long bytesTakenBy(VoterId follower) {
        return takenBytes.getOrDefault(follower.id(), 0L);
    }

    boolean isLogInDoubt() {
        return appendSerializer.isInDoubt();
    }

    /** A candidate votes for itself, so it must pass its own fence. */
    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        require(admits(request) && fence.mayCampaign());
        Consumer<Address> onAnswer = timerOf(request);
        recordVoteFor(request);
        fence.promise(vote.current().term(), own.get().log());
        Request.Raft.Kind kind = own.get().configuration().established().contains(replica)
                ? Request.Raft.Kind.VOTE_FOR_ESTABLISHED
                : Request.Raft.Kind.VOTE;
        return RequestVoteReplyProto.parseFrom(call(request.getServerRequest(), kind, request, onAnswer));
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto batch) throws IOException {
        AppendEntriesRequestProto request = startOf(batch);
        lead(request.getLeaderTerm());
        RaftRpcRequestProto header = request.getServerRequest();
        EntryParts.Exchange sent = EntryParts.areNeededFor(request)
                ? parts.send(request, part -> call(header, Request.Raft.Kind.APPEND_PART, part))
                : new EntryParts.Exchange(
                        request, AppendEntriesReplyProto.parseFrom(call(header, Request.Raft.Kind.APPEND, request)));
        if (request.getEntriesCount() > 0) {
            noteTaken(header, Math.min(request.getSerializedSize(), RatisSettings.CALL_BYTES));
        }
        return promising(sent.request(), sent.reply());
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) throws IOException {
        lead(request.getLeaderTerm());
        byte[] reply = call(request.getServerRequest(), Request.Raft.Kind.SNAPSHOT, request);
        noteTaken(request.getServerRequest(), request.getSerializedSize());
        return InstallSnapshotReplyProto.parseFrom(reply);
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return StartLeaderElectionReplyProto.parseFrom(
                call(request.getServerRequest(), Request.Raft.Kind.ELECTION, request));
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {
        peers.forEach(peer -> introduced.put(peer.getId(), Address.parse(peer.getAddress())));
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return this;
    }

    @Override
    public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        return PatientSender.around(LogAppender.newLogAppenderDefault(server, state, follower), isPatient);
    }

    @Override
    public RpcType getRpcType() {
        return new Type();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return InetSocketAddress.createUnresolved(
                replica.address().host(), replica.address().port());
    }

    // The transport belongs to the node, and mends its own connections.

    @Override
    public void start() {}

    @Override
    public void handleException(RaftPeerId peer, Exception e, boolean reconnect) {}

    @Override
    public void close() {}

    private AppendEntriesReplyProto appendForLeader(AppendEntriesRequestProto request, RaftServer server)
            throws IOException {
        follow(request.getServerRequest(), request.getLeaderTerm());
        return promising(request, appendSerializer.append(request, server));
    }

    private void noteTaken(RaftRpcRequestProto header, long bytes) {
        takenBytes.merge(header.getReplyId().toStringUtf8(), bytes, Long::sum);
    }

    private InstallSnapshotReplyProto installRelayed(InstallSnapshotRequestProto chunk, RaftServer server)
            throws IOException {
        TermIndexProto last = chunk.getSnapshotChunk().getTermIndex();
        var end = new LogPosition(last.getTerm(), last.getIndex());
        AppendEntriesRequestProto beat = heartbeatFor(chunk.getServerRequest(), end, server);
        InstallSnapshotRequestProto request = chunk.toBuilder()
                .setServerRequest(beat.getServerRequest())
                .setLeaderTerm(beat.getLeaderTerm())
                .build();
        return appendSerializer.withoutLeader(
                beat, server, () -> own.get().log().isBefore(end), () -> appendSerializer.install(request, server));
    }

    /** Ratis takes entries only from a leader of its own term or a later one, and heeds only one leader in a term. */
    private AppendEntriesRequestProto heartbeatFor(RaftRpcRequestProto sent, LogPosition end, RaftServer server)
            throws IOException {
        require(fence.isOpen());
        DivisionInfo info =
                server.getDivision(server.getGroupIds().iterator().next()).getInfo();
        RaftPeerId leader = info.getLeaderId();
        if (info.isLeader()) {
            throw new IOException("replica " + replica.id() + " leads");
        }
        long term = Math.max(info.getCurrentTerm(), end.term());
        vote.record(term, VoteFile.NOBODY);
        return AppendEntriesRequestProto.newBuilder()
                .setServerRequest(
                        leader == null
                                ? sent
                                : sent.toBuilder()
                                        .setRequestorId(leader.toByteString())
                                        .build())
                .setLeaderTerm(term)
                .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                .build();
    }

    /** A candidate ignores a vote from a replica that owns to an empty log. Here the fence has judged whether that is safe. */
    private RequestVoteReplyProto leaveToRatis(RequestVoteRequestProto request, RaftServer server) throws IOException {
        JoiningVoter.wakeFor(request, server);
        RequestVoteReplyProto answer = server.requestVote(request);
        if (!answer.getServerReply().getSuccess()) {
            return answer;
        }
        recordVoteFor(request);
        return answer.toBuilder().clearLastEntry().build();
    }

    /** A group of one that is becoming a pair elects its first replica even if the fence has stopped every call for votes. */
    private void lead(long term) throws IOException {
        require(fence.admitsLeader(term) && files.failure().isEmpty());
    }

    private void follow(RaftRpcRequestProto header, long leaderTerm) throws IOException {
        require(fence.admitsLeader(leaderTerm));
        if (mayBeOfAnotherFounding(RaftPeerId.valueOf(header.getRequestorId()), leaderTerm)) {
            throw new IOException("replica " + replica.id() + " has yet to hear of the leader of term " + leaderTerm);
        }
        unknownCandidates.heardFromLeader();
        vote.record(leaderTerm, VoteFile.NOBODY);
    }

    /**
     * The first replicas have the same ids in every founding of a cluster, so one founding's leader would depose the other's, and write
     * to its log. Such a replica follows a leader that its log does not name only once it has voted in that term, or its node follows it.
     */
    private boolean mayBeOfAnotherFounding(RaftPeerId leader, long term) {
        return VoterId.termOf(replica.id()) == 0
                && term > vote.current().term()
                && !fence.isVouchedFor(term)
                && configured.apply(leader).isEmpty()
                && !own.get().log().equals(LogPosition.EMPTY);
    }

    /** A leader counts its own copy of an entry only with a follower's, so both promise it when that has been confirmed. */
    private AppendEntriesReplyProto promising(AppendEntriesRequestProto request, AppendEntriesReplyProto reply)
            throws IOException {
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
            fence.promise(request.getLeaderTerm(), endOf(request));
        }
        return reply;
    }

    /** Ratis has one limit for an entry and for a batch, so a batch is cut here. It goes on from the index that the follower's reply names. */
    private static AppendEntriesRequestProto startOf(AppendEntriesRequestProto batch) {
        long bytes = 0;
        for (int i = 0; i < batch.getEntriesCount(); i++) {
            bytes += batch.getEntries(i).getSerializedSize();
            if (i > 0 && bytes > RatisSettings.CALL_BYTES) {
                return batch.toBuilder()
                        .clearEntries()
                        .addAllEntries(batch.getEntriesList().subList(0, i))
                        .build();
            }
        }
        return batch;
    }

    private static LogPosition endOf(AppendEntriesRequestProto request) {
        if (request.getEntriesCount() > 0) {
            LogEntryProto last = request.getEntriesList().getLast();
            return new LogPosition(last.getTerm(), last.getIndex());
        }
        TermIndexProto previous = request.getPreviousLog();
        return request.hasPreviousLog() ? new LogPosition(previous.getTerm(), previous.getIndex()) : LogPosition.EMPTY;
    }

    /** A pre-vote syncs nothing, and so is not timed. */
    private Consumer<Address> timerOf(RequestVoteRequestProto request) {
        return request.getPreVote() ? _ -> {} : calls.timeVote();
    }

    private void recordVoteFor(RequestVoteRequestProto request) throws IOException {
        String candidate = request.getServerRequest().getRequestorId().toStringUtf8();
        if (!request.getPreVote() && !vote.record(request.getCandidateTerm(), candidate)) {
            throw new IOException("replica " + replica.id() + " has voted otherwise, or has gone on to a later term");
        }
    }

    private boolean admits(RequestVoteRequestProto request) throws IOException {
        if (request.getPreVote() && fence.awaitsLeader()) {
            throw new IOException("replica " + replica.id() + " gives its leader longer");
        }
        return fence.admitsCandidate(request.getCandidateTerm(), logOf(request), request.getPreVote());
    }

    private static LogPosition logOf(RequestVoteRequestProto request) {
        TermIndexProto last = request.getCandidateLastEntry();
        return new LogPosition(last.getTerm(), last.getIndex());
    }

    private void require(boolean admitted) throws IOException {
        if (!admitted) {
            throw new IOException("replica " + replica.id() + " was restarted, and has not shown that it is current");
        }
    }

    byte[] call(RaftRpcRequestProto header, Request.Raft.Kind kind, MessageLite body) throws IOException {
        return call(header, kind, body, _ -> {});
    }

    /** @param onAnswer hears of an answer even if Ratis has stopped waiting for it */
    private byte[] call(
            RaftRpcRequestProto header, Request.Raft.Kind kind, MessageLite body, Consumer<Address> onAnswer)
            throws IOException {
        RaftPeerId peer = RaftPeerId.valueOf(header.getReplyId());
        Address address = Optional.ofNullable(introduced.get(peer))
                .or(() -> configured.apply(peer))
                .orElseThrow(() -> new IOException("replica " + peer + " has left the group"));
        Set<Long> shown = body instanceof RequestVoteRequestProto || kind.isRelayed() ? nonces.get() : Set.of();
        Request request = new Request.Raft(peer.toString(), kind, body.toByteArray(), shown);
        boolean isVote = body instanceof RequestVoteRequestProto ballot && !ballot.getPreVote();
        CompletableFuture<Reply> reply = calls.send(address, request, isVote ? Timeouts.VOTE : Timeouts.ANSWER);
        var _ = reply.thenRun(() -> onAnswer.accept(address));
        try {
            // Ratis tries a snapshot again with no pause, which would spin for as long as a follower is down.
            return ((Reply.Raft) (kind.isSnapshot() ? calls.failingSlowly(reply) : reply).get()).body();
        } catch (ExecutionException e) {
            throw new IOException("replica " + peer + " at " + address + " did not answer", e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("stopped while calling replica " + peer);
        }
    }
}
