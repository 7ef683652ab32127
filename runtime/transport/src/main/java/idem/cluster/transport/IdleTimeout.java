package idem.cluster.transport;

/**
 * Decides when a connection that nobody needs is closed. Only the end that dialled knows whether an answer or another request is
 * still on its way, so the other end leaves it much longer to close the connection itself.
 */
public final class IdleTimeout {
    private static final int SWEEPS_IF_DIALLED = 2;
    private static final int SWEEPS_IF_ACCEPTED = 12;

    private final int mostSweeps;
    private int sweeps;

    /** Whether a frame has come. The first may be long on its way, since it leaves only after the greetings. */
    private boolean used;

    public IdleTimeout(boolean dialled) {
        mostSweeps = dialled ? SWEEPS_IF_DIALLED : SWEEPS_IF_ACCEPTED;
    }

    public void bytesCame() {
        sweeps = 0;
    }

    public void frameCame() {
        used = true;
    }

    /** Counts one more sweep, and says whether the connection is idle. */
    public boolean sweep(PendingCalls calls) {
        sweeps = Math.min(sweeps + 1, mostSweeps);
        return used && sweeps == mostSweeps && calls.expectsNothing();
    }
}
