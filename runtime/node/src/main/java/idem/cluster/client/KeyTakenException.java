package idem.cluster.client;

/** A submission was refused, since its key belongs to a run of another program or input. */
public final class KeyTakenException extends ClusterException {
    KeyTakenException(String message) {
        super(message);
    }
}
