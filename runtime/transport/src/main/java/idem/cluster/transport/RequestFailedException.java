package idem.cluster.transport;

import java.io.IOException;

/** A request arrived, and its handler failed. */
public final class RequestFailedException extends IOException {
    public RequestFailedException(String message) {
        super(message);
    }
}
