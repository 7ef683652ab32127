package idem.testkit.cluster;

import idem.cluster.protocol.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * What Raft keeps on a replica's disk.
 *
 * @param vote the replica that it voted for in that term, or empty
 */
record ReplicaState(long term, String vote, @Nullable LogEntry last) {
    static final ReplicaState BLANK = new ReplicaState(0, "", null);

    LogPosition log() {
        return last == null ? LogPosition.EMPTY : last.position;
    }
}
