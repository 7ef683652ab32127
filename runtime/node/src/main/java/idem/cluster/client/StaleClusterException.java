package idem.cluster.client;

import idem.cluster.protocol.LedgerPosition;

/** A {@link Witness} has seen a version of the ledger that the cluster lacks. */
public final class StaleClusterException extends ClusterException {
    private final long draw;
    private final long version;

    /** @param draw names the leader that wrote that {@code version} */
    public StaleClusterException(String message, long draw, long version) {
        super(message);
        this.draw = draw;
        this.version = version;
    }

    /** No recovery acknowledges its loss, since the witness is told of those itself. */
    LedgerPosition lacking() {
        return new LedgerPosition(Long.MAX_VALUE, draw, version);
    }
}
