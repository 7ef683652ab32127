package idem.engine.trace;

/** What time on a critical path went on. */
public enum WaitKind {
    RUNNING("objects ran"),
    TASKS("the shard, or another on its node, ran tasks"),
    CORE("a shard waited for a core"),
    TURNS("objects of several shards took brief turns on one core"),
    MESSAGES("a shard took messages in, or sent them"),
    SENDING("a batch was packed, waited for its link's window, or was lost and sent again"),
    NETWORK("a batch or a future's value was on its way"),
    LINGER("a batch was held on its way, to share a write with others"),
    FUTURE("a value that was already known had to be asked for"),
    CHECKPOINT("the shard, or another on its node, took a checkpoint"),
    MEMORY("a node ran no objects until a commit freed memory"),
    START("shards were placed"),
    FAILOVER("a node was lost, and its shards had no new owner yet"),
    FETCH("a new owner fetched the program and the shard's state"),
    RESTORE("a new owner rebuilt the shard"),
    REPLAY("a restored shard caught up"),
    SAVING("the result was stored, and waited for a leader to record it"),
    UNTRACED("the trace was left behind by a shard that moved");

    static final WaitKind[] ALL = values();

    private final String meaning;

    WaitKind(String meaning) {
        this.meaning = meaning;
    }

    public String meaning() {
        return meaning;
    }

    /** Says whether it is spent between two nodes. */
    public boolean isHop() {
        return this == SENDING || this == NETWORK || this == LINGER;
    }

    @SuppressWarnings("EnumOrdinal") // Nodes of different builds never meet.
    int code() {
        return ordinal();
    }
}
