package idem.cluster.client;

/** The node that was to wire a program has found a fault in it, or in its input. */
public final class UnfitProgramException extends ClusterException {
    private final boolean isRefusedByCheck;

    UnfitProgramException(String why, boolean isRefusedByCheck) {
        super(why);
        this.isRefusedByCheck = isRefusedByCheck;
    }

    public boolean isRefusedByCheck() {
        return isRefusedByCheck;
    }
}
