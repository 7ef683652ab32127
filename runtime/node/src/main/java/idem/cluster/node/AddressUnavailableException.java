package idem.cluster.node;

import java.io.IOException;

/** A node's name is not known, or one that has been in the cluster can't listen. That may pass, as when its machine has only just booted. */
public final class AddressUnavailableException extends IOException {
    private static final long serialVersionUID = 1;

    AddressUnavailableException(IOException cause) {
        super(cause.getMessage(), cause);
    }
}
