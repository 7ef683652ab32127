package idem.cluster.transport;

import java.io.IOException;

/** A request needed a server's answer, and a node with a worker's certificate has given it or passed it on. */
public final class NoServerException extends IOException {
    NoServerException(Principal from) {
        super(from.name() + " has a worker's certificate, and can't answer for the control group");
    }

    /** Says whether a call has failed so. */
    public static boolean caused(Throwable failure) {
        return failure instanceof NoServerException || failure.getCause() instanceof NoServerException;
    }
}
