package idem.cluster.client;

/** A submission was sent, and no answer came. It may be in the voters' logs, and then it runs when they are back. */
public final class UnconfirmedSubmissionException extends ClusterException {
    private final String identity;

    UnconfirmedSubmissionException(String identity, ClusterException silence) {
        super(
                "the submission was sent but not confirmed, so it may yet run, as " + identity
                        + "; before you submit again, see whether `idem status " + identity + "` finds it: "
                        + silence.getMessage(),
                silence);
        this.identity = identity;
    }

    public String identity() {
        return identity;
    }
}
