package idem.cluster.transport;

/** Hears of trouble with peers. It runs on a network thread and must not block. */
public interface LinkListener {
    /** Frames to or from the peer may have been lost. */
    default void reset(Address peer) {}

    /** The peer's machine says that nothing listens there: the process is dead, or not yet started. */
    default void refused(Address peer) {}

    /** A node of another generation has greeted this one, and was turned away. */
    default void met(ClusterGeneration other) {}
}
