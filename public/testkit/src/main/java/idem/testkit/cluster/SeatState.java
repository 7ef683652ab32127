package idem.testkit.cluster;

import idem.cluster.protocol.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * What Raft keeps on a seat's disk.
 *
 * @param vote the seat that it voted for in that term, or empty
 */
record SeatState(long term, String vote, @Nullable LogEntry last) {
    static final SeatState BLANK = new SeatState(0, "", null);

    LogPosition log() {
        return last == null ? LogPosition.EMPTY : last.position;
    }
}
