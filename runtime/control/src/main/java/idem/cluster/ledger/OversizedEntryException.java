package idem.cluster.ledger;

import java.io.IOException;

/** An entry was not proposed, and never can be, because the log has no room for one so large. */
public final class OversizedEntryException extends IOException {
    private static final long serialVersionUID = 1;

    public OversizedEntryException(int bytes, int mostBytes) {
        super("is too large for the control group's log (" + bytes + " bytes, of at most " + mostBytes + ")");
    }
}
