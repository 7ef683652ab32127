package idem.testkit.simulation;

import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** An entry of the modelled log, and through {@link #previous} the whole log up to it. */
final class Entry {
    final @Nullable Entry previous;
    final int index;
    final int term;
    /** Null in the entry with which a leader opens its term. */
    final @Nullable RunCommand command;

    final RunState state;

    private Entry(@Nullable Entry previous, int index, int term, @Nullable RunCommand command, RunState state) {
        this.previous = previous;
        this.index = index;
        this.term = term;
        this.command = command;
        this.state = state;
    }

    static Entry first(RunState submitted) {
        return new Entry(null, 0, 0, null, submitted);
    }

    Entry then(int nextTerm, @Nullable RunCommand next) {
        return new Entry(this, index + 1, nextTerm, next, next == null ? state : state.apply(next));
    }

    boolean isLaterThan(Entry other) {
        return term != other.term ? term > other.term : index > other.index;
    }

    /** Lists the entries up to this one whose index is above {@code after}, oldest first. */
    Deque<Entry> since(int after) {
        Deque<Entry> entries = new ArrayDeque<>();
        for (Entry entry = this; entry != null && entry.index > after; entry = entry.previous) {
            entries.addFirst(entry);
        }
        return entries;
    }
}
