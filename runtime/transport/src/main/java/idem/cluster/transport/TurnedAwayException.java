package idem.cluster.transport;

import java.io.IOException;

/** The two ends differ in cluster, credentials, JDK or build. Trying again will not help. */
public final class TurnedAwayException extends IOException {
    TurnedAwayException(String message) {
        super(message);
    }
}
