package idem.cluster.net;

/** Which of a pair's two connections a frame takes. A heartbeat must never wait behind a checkpoint. */
public enum Lane {
    CONTROL,
    BULK
}
