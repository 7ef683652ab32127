package idem.testkit.cluster;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.RunRecord;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.transport.Address;
import idem.engine.run.RunState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Every entry that any leader has logged, and the one sequence of them that has been committed. */
final class History {
    private final List<LogEntry> entries = new ArrayList<>();
    private final List<LogEntry> committed = new ArrayList<>();
    private final List<Consumer<LogEntry>> observers = new ArrayList<>();
    private final Consumer<String> onFork;
    private @Nullable Address leader;

    History(Consumer<String> onFork) {
        this.onFork = onFork;
    }

    LogEntry newEntry(
            @Nullable LogEntry previous, long term, @Nullable Entry change, VoterConfiguration configuration) {
        entries.add(new LogEntry(entries.size(), previous, term, change, configuration));
        return entries.getLast();
    }

    LogEntry entry(int id) {
        return entries.get(id);
    }

    /** Shows {@code observer} each entry when it is first committed. */
    void observe(Consumer<LogEntry> observer) {
        observers.add(observer);
    }

    void committed(LogEntry entry, Address by) {
        for (LogEntry next : entry.since(Math.min(committed.size() - 1L, entry.position.index()) - 1)) {
            int index = (int) next.position.index();
            if (index == committed.size()) {
                leader = by;
                committed.add(next);
                observers.forEach(observer -> observer.accept(next));
            } else if (!committed.get(index).equals(next)) {
                onFork.accept("entry " + index + " was committed, and the leader of term " + entry.position.term()
                        + " has another");
                return;
            }
        }
    }

    /** Returns the latest committed entry of a log, if any. */
    Optional<LogEntry> committedOf(LogEntry last) {
        LogEntry entry = last;
        while (entry != null
                && (entry.position.index() >= committed.size()
                        || !committed.get((int) entry.position.index()).equals(entry))) {
            entry = entry.previous;
        }
        return Optional.ofNullable(entry);
    }

    Ledger ledger() {
        return committed.isEmpty() ? Ledger.EMPTY : committed.getLast().ledger;
    }

    Optional<RunState> run() {
        return ledger().run(1).map(RunRecord::state);
    }

    LogPosition end() {
        return committed.getLast().position;
    }

    List<VoterId> replicas() {
        return committed.getLast().configuration.all();
    }

    /** Returns the last node to have committed anything, which may have fallen since. */
    Address leader() {
        return Objects.requireNonNull(leader);
    }
}
