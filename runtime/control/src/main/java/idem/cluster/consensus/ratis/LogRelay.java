package idem.cluster.consensus.ratis;

import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.Request;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileChunkReader;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;

/** Sends a replica's log to one that is behind it, in a leader's calls but with no term. {@link CarriedRpc} takes them in. */
final class LogRelay {
    private final RaftServer.Division own;
    private final CarriedRpc rpc;
    private final RaftRpcRequestProto header;

    LogRelay(RaftServer.Division own, CarriedRpc rpc, RaftRpcRequestProto header) {
        this.own = own;
        this.rpc = rpc;
        this.header = header;
    }

    /** Sends one batch from where the two logs agree, or the snapshot if that part has been trimmed. It blocks. */
    void send(LogPosition theirs, LogPosition upTo) throws IOException {
        if (!theirs.isBefore(upTo)) {
            return;
        }
        RaftLog log = own.getRaftLog();
        TermIndex end = log.getLastEntryTermIndex();
        SnapshotInfo snapshot = own.getStateMachine().getLatestSnapshot();
        for (long next = Math.min(theirs.index() + 1, upTo.index()); next >= 0; next--) {
            TermIndex previous = snapshot != null && snapshot.getIndex() == next - 1
                    ? snapshot.getTermIndex()
                    : log.getTermIndex(next - 1);
            if (log.getTermIndex(next) == null || (previous == null && next > 0)) {
                break;
            }
            AppendEntriesRequestProto.Builder batch = batch(next, upTo.index());
            if (previous != null) {
                batch.setPreviousLog(previous.toProto());
            }
            if (end == null || !end.equals(log.getLastEntryTermIndex())) {
                throw new IOException("this replica's log changed while it was read");
            }
            var reply =
                    AppendEntriesReplyProto.parseFrom(rpc.call(header, Request.Raft.Kind.RELAYED_LOG, batch.build()));
            if (reply.getResult() != AppendEntriesReplyProto.AppendResult.INCONSISTENCY) {
                return;
            }
        }
        if (snapshot != null && snapshot.getIndex() > theirs.index()) {
            sendSnapshot(snapshot);
        }
    }

    private AppendEntriesRequestProto.Builder batch(long first, long last) throws IOException {
        var batch = AppendEntriesRequestProto.newBuilder().setServerRequest(header);
        long bytes = 0;
        for (long index = first; index <= last; index++) {
            LogEntryProto entry = own.getRaftLog().get(index);
            if (entry == null || (index > first && bytes + entry.getSerializedSize() > RatisSettings.CALL_BYTES)) {
                break;
            }
            bytes += entry.getSerializedSize();
            batch.addEntries(entry);
        }
        return batch;
    }

    private void sendSnapshot(SnapshotInfo snapshot) throws IOException {
        FileInfo file = snapshot.getFiles().getFirst();
        RaftConfiguration voters = own.getRaftConf();
        var request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(header)
                .setLastRaftConfigurationLogEntryProto(
                        LogProtoUtils.toLogEntryProto(voters, null, voters.getLogEntryIndex()));
        String name = own.getId() + "-" + snapshot.getIndex();
        try (var reader = FileChunkReader.newInstance(
                file, Path.of("sm").resolve(file.getPath().getFileName()))) {
            FileChunkProto chunk;
            do {
                chunk = reader.readFileChunk(RatisSettings.CALL_BYTES);
                request.setSnapshotChunk(SnapshotChunkProto.newBuilder()
                        .setRequestId(name)
                        .setRequestIndex(chunk.getChunkIndex())
                        .setTermIndex(snapshot.getTermIndex().toProto())
                        .addFileChunks(chunk)
                        .setTotalSize(file.getFileSize())
                        .setDone(chunk.getDone()));
                var _ = rpc.call(header, Request.Raft.Kind.RELAYED_SNAPSHOT, request.build());
            } while (!chunk.getDone());
        }
    }
}
