package idem.cluster.net;

/** What a frame is for. Each service has at most one handler for messages and one for requests. */
public enum Service {
    PING(Lane.CONTROL),
    RAFT(Lane.CONTROL),
    BULK_RAFT(Lane.BULK),
    MEMBERSHIP(Lane.CONTROL),
    CLIENT(Lane.CONTROL),
    COORDINATOR(Lane.CONTROL),
    FAULTS(Lane.CONTROL),
    CONTROL_GREETING(Lane.CONTROL),
    BULK_GREETING(Lane.BULK),
    HOST(Lane.BULK),
    BLOBS(Lane.BULK);

    private final Lane lane;

    Service(Lane lane) {
        this.lane = lane;
    }

    Lane lane() {
        return lane;
    }
}
