package idem.engine.trace;

import idem.verifier.stored.Tag;
import java.util.EnumSet;

/** What time on a critical path went on. */
public enum WaitKind {
    @Tag(1)
    RUNNING("objects ran"),
    @Tag(2)
    TASKS("the shard, or another on its node, ran tasks"),
    @Tag(3)
    CORE("a shard waited for a core"),
    @Tag(4)
    TURNS("objects of several shards took brief turns on one core"),
    @Tag(5)
    MESSAGES("a shard took messages in, or sent them"),
    @Tag(6)
    SENDING("a batch was packed, waited for its link's window, or was lost and sent again"),
    @Tag(7)
    NETWORK("a batch or a future's value was on its way"),
    @Tag(8)
    LINGER("a batch was held on its way, to share a write with others"),
    @Tag(9)
    FUTURE("a value that was already known had to be asked for"),
    @Tag(10)
    CHECKPOINT("the shard, or another on its node, took a checkpoint"),
    @Tag(11)
    MEMORY("a node ran no objects until a commit freed memory"),
    @Tag(12)
    START("shards were placed"),
    @Tag(13)
    FAILOVER("a node was lost, and its shards had no new owner yet"),
    @Tag(14)
    FETCH("a new owner fetched the program and the shard's state"),
    @Tag(15)
    RESTORE("a new owner rebuilt the shard"),
    @Tag(16)
    REPLAY("a restored shard caught up"),
    @Tag(17)
    SAVING("the result was stored, and waited for a leader to record it"),
    @Tag(18)
    UNTRACED("the trace was left behind by a shard that moved"),
    @Tag(19)
    QUEUED("a batch waited for its sender's network thread, or for room in the socket"),
    @Tag(20)
    APPROACH("a batch was late in being read by a node that passed it on"),
    @Tag(21)
    FORWARDING("a batch waited at a node that passed it on"),
    @Tag(22)
    LOST_TRACE("a node was still at work, and was lost with its trace before a result was saved");

    /** All that a {@link Chain} may hold. A lost trace is only ever found between two chains. */
    static final WaitKind[] ALL = EnumSet.range(RUNNING, FORWARDING).toArray(WaitKind[]::new);

    private final String meaning;

    WaitKind(String meaning) {
        this.meaning = meaning;
    }

    public String meaning() {
        return meaning;
    }

    /** Says whether it is spent between two nodes. */
    public boolean isHop() {
        return switch (this) {
            case SENDING, QUEUED, APPROACH, FORWARDING, NETWORK, LINGER -> true;
            default -> false;
        };
    }

    @SuppressWarnings("EnumOrdinal") // Only the hosts of one run, which have one build, read it.
    int code() {
        return ordinal();
    }
}
