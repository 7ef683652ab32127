package idem.engine.protocol;

/** The one thing that an object which can't move is waiting for. */
public sealed interface WaitForEdge {
    /** Returns the object whose shard knows what that, in turn, waits for. */
    long object();

    /** Its receiver must invite words past {@code limit}. */
    record Credit(long sender, long object, long limit) implements WaitForEdge {}

    /** An object must send it requests, or replies, past those that it has {@code received}. */
    record Words(long object, long receiver, boolean replies, long received) implements WaitForEdge {}

    /** One of an object's futures must be filled. */
    record Value(long object, long number) implements WaitForEdge {}

    /** An object that replays must get further. */
    record Replay(long object) implements WaitForEdge {}

    /** The waits lead back to the {@code object} that asked. */
    record Standstill(long object) implements WaitForEdge {}
}
