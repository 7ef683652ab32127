package idem.testkit.cluster;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.VoterConfiguration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of the modelled Raft log, and through {@link #previous} the whole log up to it. */
final class LogEntry {
    /** Names it in a call between replicas. */
    final int id;

    final @Nullable LogEntry previous;
    final LogPosition position;
    /** Null in an entry of Raft's own, which sets the configuration. */
    final @Nullable Entry change;

    final VoterConfiguration configuration;
    final Ledger ledger;

    LogEntry(int id, @Nullable LogEntry previous, long term, @Nullable Entry change, VoterConfiguration configuration) {
        this.id = id;
        this.previous = previous;
        this.change = change;
        this.configuration = configuration;
        position = new LogPosition(term, previous == null ? 0 : previous.position.index() + 1);
        Ledger before = previous == null ? Ledger.EMPTY : previous.ledger;
        ledger = change == null ? before : before.apply(change);
    }

    /** Lists the entries up to this one whose index is above {@code after}, oldest first. */
    List<LogEntry> since(long after) {
        List<LogEntry> entries = new ArrayList<>();
        for (LogEntry entry = this; entry != null && entry.position.index() > after; entry = entry.previous) {
            entries.add(entry);
        }
        return entries.reversed();
    }
}
