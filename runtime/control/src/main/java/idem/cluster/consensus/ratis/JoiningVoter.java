package idem.cluster.consensus.ratis;

import java.io.IOException;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.LifeCycle;

/**
 * Lets a replica vote before its own log says that it is a voter, as Raft requires. The others count it from the moment that
 * their logs say so, and may have no majority without it.
 *
 * <p>Ratis holds such a replica back until a leader has spoken to it, and there may be none. A heartbeat in the term that the
 * replica already has wakes it, and changes nothing on its disk. The vote is then judged like any other.
 */
final class JoiningVoter {
    private JoiningVoter() {}

    static void wakeFor(RequestVoteRequestProto candidacy, RaftServer server) throws IOException {
        DivisionInfo replica =
                server.getDivision(server.getGroupIds().iterator().next()).getInfo();
        if (replica.getLifeCycleState() == LifeCycle.State.STARTING) {
            RaftRpcRequestProto.Builder sender = candidacy.getServerRequest().toBuilder();
            // Ratis heeds only one leader in a term, even one that has since died.
            Optional.ofNullable(replica.getLeaderId())
                    .ifPresent(leader -> sender.setRequestorId(leader.toByteString()));
            server.appendEntries(AppendEntriesRequestProto.newBuilder()
                    .setServerRequest(sender)
                    .setLeaderTerm(replica.getCurrentTerm())
                    .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                    .build());
        }
    }
}
