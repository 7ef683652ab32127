package idem.cluster.client;

import org.jspecify.annotations.Nullable;

/** The cluster refused a request, or did not answer it in time. The message says which, and what to do next. */
public sealed class ClusterException extends RuntimeException
        permits KeyTakenException,
                NoSuchObjectException,
                StaleClusterException,
                UnconfirmedSubmissionException,
                UnfitProgramException {
    public ClusterException(String message) {
        super(message);
    }

    ClusterException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
