package idem.cluster.transport;

/** Which of a pair's two connections a frame takes. A probe or a vote must never wait behind a checkpoint. */
public enum Lane {
    CONTROL,
    BULK
}
