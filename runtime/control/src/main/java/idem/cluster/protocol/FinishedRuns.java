package idem.cluster.protocol;

import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.RunRecord;
import idem.cluster.ledger.RunSerials;
import idem.cluster.ledger.Tombstones;
import idem.engine.run.Phase;

/** Runs that a disk knows to have finished, with all their results. Every history in which one has finished has the same results of it. */
public record FinishedRuns(RunSerials serials) {
    public static final FinishedRuns NONE = new FinishedRuns(RunSerials.NONE);

    /** Says whether a ledger may know less of any of them, and has not deleted that. */
    boolean mayExceed(Ledger ledger) {
        if (equals(NONE)) {
            return false;
        }
        Tombstones tombstones = ledger.deletions().tombstones();
        // A hold overrules a tombstone, and a serial does not show which run it keeps.
        boolean lacksAHeldRun = tombstones.holds().byRun().keySet().stream()
                .anyMatch(identity -> ledger.runWithIdentity(identity).isEmpty());
        RunSerials deleted = lacksAHeldRun ? RunSerials.NONE : new RunSerials(tombstones.serialsByNonce());
        long unexplained = serials.countBeyond(deleted);
        for (RunRecord run : ledger.runs()) {
            if (serials.contains(run.serial())) {
                if (!hasFinished(run)) {
                    return true;
                }
                unexplained -= deleted.contains(run.serial()) ? 0 : 1;
            }
        }
        return unexplained > 0;
    }

    private static boolean hasFinished(RunRecord run) {
        return (run.state().phase() == Phase.FINISHED || run.isRepeat())
                && run.unconfirmed().isEmpty();
    }
}
