package idem.cluster.ledger;

import idem.cluster.transport.RunSerial;
import java.util.List;

/** Keeps the serials of a ledger's runs from one version to the next, since every submission asks for them. It is thread-safe. */
public final class KeptSerials {
    private RunTable seen = RunTable.EMPTY;
    private RunSerials serials = RunSerials.NONE;

    /** Leaves out the runs of which a recovery has added only a part. */
    public synchronized RunSerials of(Ledger ledger) {
        RunTable now = ledger.table();
        serials = serials.minus(serialsOf(seen.changedSince(now))).plus(serialsOf(now.changedSince(seen)));
        seen = now;
        return serials;
    }

    private static List<RunSerial> serialsOf(List<RunRecord> runs) {
        return runs.stream()
                .filter(run -> !run.isArriving())
                .map(RunRecord::serial)
                .toList();
    }
}
