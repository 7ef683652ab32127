package idem.cluster.consensus.ratis;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.time.ThreadProgress;
import idem.engine.wire.RecordCodec;
import idem.verifier.stored.Tag;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * Applies the Raft log to a {@link Ledger}, and keeps snapshots of it so that the log can be trimmed.
 *
 * <p>A failed write must never reach Ratis as an unchecked exception. If the server is closing just then, the thread that
 * applies the log spins for ever, and the closing waits for it.
 */
final class LedgerMachine extends BaseStateMachine {
    /** An entry counts only in the term it was proposed for, so nothing left over from an earlier leadership does. */
    record Proposal(@Tag(1) long term, @Tag(2) Entry entry) {}

    static final RecordCodec<Proposal> PROPOSALS = RecordCodec.of(Proposal.class);
    static final Message APPLIED = Message.valueOf("applied");

    static final RecordCodec<Ledger> LEDGERS = RecordCodec.of(Ledger.class);

    /** A snapshot must not take all the room that is left for the log. */
    private static final long MOST_SPARED_BYTES = 8 << 20;

    private static final int ENTRIES_BETWEEN_TRIES = 256;

    /** Ratis counts only entries. So many bytes of them bring a snapshot too, or as many as the last had, lest writing those take most of the time. */
    static final long LEAST_BYTES_PER_SNAPSHOT = 16 << 20;

    private final SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();
    private final ThreadProgress progress = new ThreadProgress();
    private final VoterStorage files;
    private final BooleanSupplier mayLead;
    private final Runnable onChange;
    private final Runnable askForSnapshot;
    private volatile Ledger ledger = Ledger.EMPTY;
    private long bytesUntilSnapshot = LEAST_BYTES_PER_SNAPSHOT;
    private volatile long snapshotBytes;
    private long nextTryIndex;

    /**
     * @param mayLead says whether the replica's fence admits its own log
     * @param askForSnapshot must not block
     */
    LedgerMachine(VoterStorage files, BooleanSupplier mayLead, Runnable onChange, Runnable askForSnapshot) {
        this.askForSnapshot = askForSnapshot;
        this.mayLead = mayLead;
        this.files = files;
        this.onChange = onChange;
    }

    /** Returns nothing for a proposal that does not count. */
    static Optional<Entry> entryOf(LogEntryProto logged) {
        Proposal proposal =
                PROPOSALS.decode(logged.getStateMachineLogEntry().getLogData().toByteArray());
        return proposal.term() == logged.getTerm() ? Optional.of(proposal.entry()) : Optional.empty();
    }

    ThreadProgress progress() {
        return progress;
    }

    Ledger ledger() {
        return ledger;
    }

    long snapshotBytes() {
        return snapshotBytes;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage) throws IOException {
        super.initialize(server, group, storage);
        snapshots.init(storage);
        reinitialize();
    }

    @Override
    public void pause() {
        if (getLifeCycleState() == LifeCycle.State.RUNNING) {
            getLifeCycle().transition(LifeCycle.State.PAUSING);
            getLifeCycle().transition(LifeCycle.State.PAUSED);
        }
    }

    @Override
    public void reinitialize() throws IOException {
        SingleFileSnapshotInfo latest = snapshots.loadLatestSnapshot();
        if (latest == null && files.hasSnapshot()) {
            // Ratis takes an error in reading a digest for having no snapshot, and finds it the next time that it
            // looks.
            var unread = new IOException("the digest of a snapshot could not be read");
            files.failed(unread);
            throw unread;
        }
        if (latest != null) {
            ledger = SealedFile.read(latest.getFile().getPath(), LEDGERS);
            snapshotBytes = latest.getFile().getFileSize();
            setLastAppliedTermIndex(latest.getTermIndex());
        }
        getLifeCycle().transition(LifeCycle.State.STARTING);
        getLifeCycle().transition(LifeCycle.State.RUNNING);
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return snapshots;
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        progress.step();
        LogEntryProto logged = transaction.getLogEntry();
        Optional<Entry> entry = entryOf(logged);
        if (entry.isPresent()) {
            ledger = ledger.apply(entry.get());
            onChange.run();
        }
        updateLastAppliedTermIndex(logged.getTerm(), logged.getIndex());
        bytesUntilSnapshot -= logged.getSerializedSize();
        if (bytesUntilSnapshot <= 0) {
            bytesUntilSnapshot = LEAST_BYTES_PER_SNAPSHOT;
            askForSnapshot.run();
        }
        return CompletableFuture.completedFuture(entry.isPresent() ? APPLIED : Message.EMPTY);
    }

    @Override
    public long takeSnapshot() throws IOException {
        if (files.failure().isPresent()) {
            throw new IOException("a write has failed, so the log may be the only record of who the voters are");
        }
        TermIndex applied = getLastAppliedTermIndex();
        File file = snapshots.getSnapshotFile(applied.getTerm(), applied.getIndex());
        if (applied.getIndex() < nextTryIndex) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        long bytes = SealedFile.sizeOf(LEDGERS, ledger);
        bytesUntilSnapshot = Math.max(LEAST_BYTES_PER_SNAPSHOT, bytes);
        if (file.getParentFile().getUsableSpace() < bytes + Math.min(bytes, MOST_SPARED_BYTES)) {
            nextTryIndex = applied.getIndex() + ENTRIES_BETWEEN_TRIES;
            LOG.warn("there is no room for {}, so the log goes on growing; delete runs, or free some space", file);
            return RaftLog.INVALID_LOG_INDEX;
        }
        SealedFile.write(file.toPath(), LEDGERS, ledger);
        snapshotBytes = bytes;
        MD5Hash digest = MD5FileUtil.computeMd5ForFile(file);
        MD5FileUtil.saveMD5File(file, digest);
        snapshots.updateLatestSnapshot(new SingleFileSnapshotInfo(new FileInfo(file.toPath(), digest), applied));
        return applied.getIndex();
    }

    /** Ratis calls this just before it syncs the log, and waits for it. */
    @Override
    public CompletableFuture<Void> flush(long index) {
        try {
            files.syncSegmentNames();
            return CompletableFuture.completedFuture(null);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
        files.failed(cause);
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        try {
            files.keepVoters(term, index, configuration);
        } catch (IOException e) {
            files.failed(e);
        }
    }

    /** A replica that is its whole group is elected without a call. Ratis tells of it before it logs anything in that term. */
    @Override
    public void notifyLeaderChanged(RaftGroupMemberId replica, @Nullable RaftPeerId leader) {
        if (replica.getPeerId().equals(leader)) {
            try {
                if (!mayLead.getAsBoolean()) {
                    files.spoil();
                }
                DivisionInfo info =
                        getServer().join().getDivision(replica.getGroupId()).getInfo();
                files.vote().record(info.getCurrentTerm(), replica.getPeerId().toString());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    @Override
    public void notifyLeaderReady() {
        onChange.run();
    }
}
