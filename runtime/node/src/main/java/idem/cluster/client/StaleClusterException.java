package idem.cluster.client;

import idem.cluster.protocol.LedgerPosition;

/** A {@link Witness} has seen a version of the ledger that the cluster lacks. */
public final class StaleClusterException extends ClusterException {
    private final long nonce;
    private final long version;

    /** @param nonce names the leader that wrote that {@code version} */
    public StaleClusterException(String message, long nonce, long version) {
        super(message);
        this.nonce = nonce;
        this.version = version;
    }

    /** Says whether the witness only has a recovery's fence, which goes when that has ended. */
    boolean isFence() {
        return version == 0;
    }

    /** No recovery acknowledges its loss, since the witness is told of those itself. */
    LedgerPosition lacking() {
        return new LedgerPosition(Long.MAX_VALUE, nonce, version);
    }
}
