package idem.cluster.transport;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A folder or its credentials will not do, and trying again can't help. A disk that is full or failing is no such case. */
public final class BadSetupException extends IOException {
    private static final long serialVersionUID = 1;

    public BadSetupException(String message) {
        super(message);
    }

    BadSetupException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
