package idem.cluster.protocol;

import idem.verifier.stored.Tag;

/** The end of a Raft log. A later position belongs to a more advanced log. */
public record LogPosition(@Tag(1) long term, @Tag(2) long index) implements Comparable<LogPosition> {
    public static final LogPosition EMPTY = new LogPosition(0, -1);

    public static LogPosition min(LogPosition a, LogPosition b) {
        return a.compareTo(b) <= 0 ? a : b;
    }

    public static LogPosition max(LogPosition a, LogPosition b) {
        return a.isBefore(b) ? b : a;
    }

    public boolean isBefore(LogPosition other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
