package idem.cluster.client;

/** A submission was sent, and neither accepted nor refused. It may be in the voters' logs, and then it runs when it can. */
public final class UnconfirmedSubmissionException extends ClusterException {
    private final String identity;

    UnconfirmedSubmissionException(String identity, ClusterException cause) {
        super(
                "the submission was sent but not confirmed, so it may yet run, as " + identity
                        + "; before you submit again, see whether `idem status " + identity + "` finds it: "
                        + cause.getMessage(),
                cause);
        this.identity = identity;
    }

    public String identity() {
        return identity;
    }
}
