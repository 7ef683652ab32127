package idem.cluster.client;

/** A run's wiring made no object of the name that was asked for. */
public final class NoSuchObjectException extends ClusterException {
    NoSuchObjectException(String message) {
        super(message);
    }
}
