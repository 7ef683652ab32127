package idem.cluster.consensus.ratis;

import idem.cluster.ledger.Entry;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;

/** Finds the leaders in a replica's log. A replica that has just been opened has applied only its snapshot, so the rest is read. */
final class LoggedLeaderNonces {
    /** No {@link Entry.TermBegun} is larger, so larger entries are not decoded. */
    private static final int MOST_BYTES = 32;

    private record Reading(@Nullable TermIndex last, Set<Long> nonces) {}

    private volatile Reading latest = new Reading(null, Set.of());

    /** Returns none if the log can't be read, changes meanwhile, or has given way to a snapshot that is not loaded yet. */
    Set<Long> of(RaftLog log, LedgerMachine machine) {
        try {
            TermIndex last = log.getLastEntryTermIndex();
            Reading known = latest;
            if (last != null && last.equals(known.last())) {
                return known.nonces();
            }
            TermIndex applied = machine.getLastAppliedTermIndex();
            long next = applied == null ? 0 : applied.getIndex() + 1;
            SnapshotInfo snapshot = machine.getLatestSnapshot();
            if (snapshot != null && snapshot.getIndex() >= next) {
                return Set.of();
            }
            Set<Long> nonces =
                    new HashSet<>(machine.ledger().roster().leaderHistory().nonces());
            for (long index = next; last != null && index <= last.getIndex(); index++) {
                LogEntryProto logged = log.get(index);
                if (logged == null) {
                    return Set.of();
                }
                if (logged.hasStateMachineLogEntry()
                        && logged.getStateMachineLogEntry().getLogData().size() <= MOST_BYTES
                        && LedgerMachine.entryOf(logged).orElse(null) instanceof Entry.TermBegun(long nonce)) {
                    nonces.add(nonce);
                }
            }
            if (last != null && !last.equals(log.getTermIndex(last.getIndex()))) {
                return Set.of();
            }
            latest = new Reading(last, nonces);
            return nonces;
        } catch (IOException | RuntimeException e) {
            return Set.of();
        }
    }
}
