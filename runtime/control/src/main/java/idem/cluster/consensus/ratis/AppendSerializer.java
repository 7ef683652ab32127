package idem.cluster.consensus.ratis;

import idem.cluster.time.Timeouts;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.protocol.exceptions.GroupMismatchException;
import org.apache.ratis.protocol.exceptions.ServerNotReadyException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.IOUtils;
import org.apache.ratis.util.JavaUtils;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * Lets leaders write to a replica one call at a time, and confirms only what the replica then holds.
 *
 * <p>Ratis checks an append under its lock, but writes it afterwards. In between, a later leader could commit the entry
 * that is about to be replaced, or the replica could be elected for it. So here the lock is held until the log has changed.
 *
 * <p>The sync comes later still. If a new leader's entry arrives while an old leader's is being synced at the same index,
 * Ratis takes it for a repeat, confirms it, and keeps the old one. A snapshot that arrives then drops the write, whose
 * call never returns. So the next write waits for the sync.
 *
 * <p>Ratis promises none of what this relies on, so {@code RatisAssumptionsTest} pins it.
 */
final class AppendSerializer {
    private final Lock writing = new ReentrantLock();
    private volatile boolean inDoubt;

    AppendEntriesReplyProto append(AppendEntriesRequestProto request, RaftServer server) throws IOException {
        RaftServer.Division replica =
                server.getDivision(server.getGroupIds().iterator().next());
        AppendEntriesReplyProto reply = request.getEntriesCount() == 0
                ? heartbeat(request, server)
                : alone(() -> followAndWrite(request, server, replica));
        if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
            if (inDoubt) {
                throw new IOException("a write to this replica's log has failed, so it must be opened again");
            }
            requireSynced(replica.getRaftLog(), reply.getNextIndex() - 1);
            requireTerm(replica, request.getLeaderTerm());
        }
        return reply;
    }

    InstallSnapshotReplyProto install(InstallSnapshotRequestProto request, RaftServer server) throws IOException {
        return alone(() -> server.installSnapshot(request));
    }

    /**
     * Makes a write that comes from no leader, if the replica's log is fit for it. The replica is first made a follower in the
     * heartbeat's term, so that neither it nor an earlier leader can change the log between the test and the write.
     */
    <T> T withoutLeader(
            AppendEntriesRequestProto heartbeat,
            RaftServer server,
            BooleanSupplier fit,
            CheckedSupplier<T, IOException> write)
            throws IOException {
        return alone(() -> {
            if (!fit.getAsBoolean()
                    || heartbeat(heartbeat, server).getResult() != AppendEntriesReplyProto.AppendResult.SUCCESS
                    || !fit.getAsBoolean()) {
                throw new IOException("this replica has moved on");
            }
            return write.get();
        });
    }

    /** Says whether the log in memory may differ from that on the disk, because a write has failed part of the way. */
    boolean isInDoubt() {
        return inDoubt;
    }

    private AppendEntriesReplyProto followAndWrite(
            AppendEntriesRequestProto request, RaftServer server, RaftServer.Division replica) throws IOException {
        if (!replica.getInfo().isFollower()) {
            // Giving up a role waits for threads that need the lock, so a heartbeat brings that about first.
            AppendEntriesReplyProto reply =
                    heartbeat(request.toBuilder().clearEntries().build(), server);
            if (reply.getResult() != AppendEntriesReplyProto.AppendResult.SUCCESS) {
                return reply;
            }
        }
        CompletableFuture<AppendEntriesReplyProto> synced;
        // This monitor is Ratis's lock. Despite its name, the call returns only once the log in memory has changed.
        synchronized (replica) {
            if (!replica.getInfo().isFollower()) {
                throw new IOException("this replica is standing for election");
            }
            synced = server.appendEntriesAsync(committingOnlyWhatItNames(request));
        }
        return await(synced);
    }

    private static AppendEntriesReplyProto heartbeat(AppendEntriesRequestProto request, RaftServer server)
            throws IOException {
        return server.appendEntries(committingOnlyWhatItNames(request));
    }

    /** With no previous entry, Ratis counts from 0 instead of -1, and commits one entry that it has not compared. */
    private static AppendEntriesRequestProto committingOnlyWhatItNames(AppendEntriesRequestProto request) {
        if (request.hasPreviousLog()) {
            return request;
        }
        long last = request.getEntriesCount() == 0
                ? RaftLog.INVALID_LOG_INDEX
                : request.getEntriesList().getLast().getIndex();
        return request.toBuilder()
                .setLeaderCommit(Math.min(request.getLeaderCommit(), last))
                .build();
    }

    /** After a failed truncation, the index that Ratis calls synced still counts the entries that were to go. */
    private AppendEntriesReplyProto await(CompletableFuture<AppendEntriesReplyProto> synced) throws IOException {
        try {
            return synced.join();
        } catch (CompletionException | CancellationException e) {
            Throwable cause = JavaUtils.unwrapCompletionException(e);
            boolean beforeTheLog = cause instanceof ServerNotReadyException || cause instanceof GroupMismatchException;
            if (!beforeTheLog) {
                inDoubt = true;
            }
            throw IOUtils.asIOException(cause);
        }
    }

    /** Ratis confirms a repeat as soon as it has the entries in memory, even if writing them failed. */
    private static void requireSynced(RaftLog log, long index) throws IOException {
        if (Math.max(log.getFlushIndex(), log.getSnapshotIndex()) < index) {
            throw new IOException("entry " + index + " is not yet synced here");
        }
    }

    /** The replica may have voted during the sync. A leader whose term is over gains nothing by a confirmation. */
    private static void requireTerm(RaftServer.Division replica, long term) throws IOException {
        // Ratis holds this monitor from judging a candidate until it has adopted its term.
        synchronized (replica) {
            if (replica.getInfo().getCurrentTerm() != term) {
                throw new IOException("term " + term + " is over");
            }
        }
    }

    private <T> T alone(CheckedSupplier<T, IOException> write) throws IOException {
        try {
            if (!writing.tryLock(Timeouts.ANSWER.toMillis(), TimeUnit.MILLISECONDS)) {
                throw new IOException("an earlier write to this replica's log is not over");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("stopped while waiting to write to the log");
        }
        try {
            return write.get();
        } finally {
            writing.unlock();
        }
    }
}
