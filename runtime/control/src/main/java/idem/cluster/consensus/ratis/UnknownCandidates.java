package idem.cluster.consensus.ratis;

import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.protocol.VoterReport;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Judges a candidate that this replica's own log does not name. Ratis refuses all of those, so a replica that has missed a change
 * of voters, or has an empty log, would be of no use in an election.
 *
 * <p>Only a candidate that is established by its own log gets here. One that is still on its way into the group could be
 * elected by replicas that have never heard of it, and then no survey would find it.
 *
 * <p>It also judges for a replica that {@link VoterConfiguration#leavesAPair}, which asks less of the pair's logs than Ratis would.
 */
final class UnknownCandidates {
    /** A replica that has heard from a leader this recently tells candidates not to stand, as Ratis does. */
    private static final Duration LOYALTY = RatisSettings.leastElectionTimeout(0);

    private final VoterId self;
    private final VoteFile vote;
    private final Supplier<LogPosition> beforeChange;
    private final Supplier<VoterReport> own;
    private final LongSupplier nanoClock;
    private volatile long ledAtNs;

    UnknownCandidates(
            VoterId self,
            VoteFile vote,
            Supplier<VoterReport> own,
            Supplier<LogPosition> beforeChange,
            LongSupplier nanoClock) {
        this.self = self;
        this.beforeChange = beforeChange;
        this.nanoClock = nanoClock;
        ledAtNs = nanoClock.getAsLong() - LOYALTY.toNanos();
        this.vote = vote;
        this.own = own;
    }

    void heardFromLeader() {
        ledAtNs = nanoClock.getAsLong();
    }

    boolean include(String candidate) {
        VoterConfiguration configuration = own.get().configuration();
        return !names(configuration, candidate) || configuration.leavesAPair(self);
    }

    RequestVoteReplyProto judge(RequestVoteRequestProto request, LogPosition log, RaftServer server)
            throws IOException {
        RaftServer.Division replica =
                server.getDivision(server.getGroupIds().iterator().next());
        boolean granted = suffices(log, request)
                && (request.getPreVote()
                        ? !replica.getInfo().isLeader() && nanoClock.getAsLong() - ledAtNs > LOYALTY.toNanos()
                        : voteFor(request, log, server, replica));
        RaftRpcRequestProto header = request.getServerRequest();
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(RaftRpcReplyProto.newBuilder()
                        .setRequestorId(header.getRequestorId())
                        .setReplyId(header.getReplyId())
                        .setRaftGroupId(header.getRaftGroupId())
                        .setCallId(header.getCallId())
                        .setSuccess(granted))
                .setTerm(replica.getInfo().getCurrentTerm())
                .build();
    }

    private boolean suffices(LogPosition log, RequestVoteRequestProto request) {
        VoterReport held = own.get();
        boolean ofThePair = held.configuration().leavesAPair(self)
                && names(
                        held.configuration(),
                        request.getServerRequest().getRequestorId().toStringUtf8());
        return !log.isBefore(ofThePair ? beforeChange.get() : held.log());
    }

    private static boolean names(VoterConfiguration configuration, String id) {
        return configuration.replicas().stream()
                .anyMatch(replica -> replica.id().equals(id));
    }

    /** A heartbeat in the candidate's name moves Ratis on to its term, after which no earlier leader can add to the log. */
    private boolean voteFor(
            RequestVoteRequestProto request, LogPosition log, RaftServer server, RaftServer.Division replica)
            throws IOException {
        long term = request.getCandidateTerm();
        String candidate = request.getServerRequest().getRequestorId().toStringUtf8();
        if (term < replica.getInfo().getCurrentTerm() || !vote.record(term, candidate)) {
            return false;
        }
        server.appendEntries(AppendEntriesRequestProto.newBuilder()
                .setServerRequest(request.getServerRequest())
                .setLeaderTerm(term)
                .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                .setInitializing(true)
                .build());
        // This monitor is Ratis's lock, under which the log changes.
        synchronized (replica) {
            return replica.getInfo().getCurrentTerm() == term
                    && replica.getInfo().isFollower()
                    && suffices(log, request);
        }
    }
}
