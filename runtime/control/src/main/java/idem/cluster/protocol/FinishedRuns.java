package idem.cluster.protocol;

import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NumberRanges;
import idem.cluster.ledger.RunRecord;
import idem.cluster.ledger.Tombstones;
import idem.cluster.transport.RunSerial;
import idem.engine.run.Phase;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Runs that a disk knows to have finished, with all their results. Every history in which a run has finished has the same results of
 * it, so its serial says all. Those are consecutive under one leader, so thousands of runs take a few bytes.
 */
public record FinishedRuns(SortedMap<Long, NumberRanges> serialsByNonce) {
    public static final FinishedRuns NONE = new FinishedRuns(new TreeMap<>());

    /** Says whether a ledger may know less of any of them, and has not deleted that. */
    boolean mayExceed(Ledger ledger) {
        if (serialsByNonce.isEmpty()) {
            return false;
        }
        Tombstones tombstones = ledger.deletions().tombstones();
        // A hold overrules a tombstone, and a serial does not show which run it keeps.
        boolean lacksAHeldRun = tombstones.holds().byRun().keySet().stream()
                .anyMatch(identity -> ledger.runWithIdentity(identity).isEmpty());
        SortedMap<Long, NumberRanges> deleted = lacksAHeldRun ? new TreeMap<>() : tombstones.serialsByNonce();
        long unexplained = serialsByNonce.entrySet().stream()
                .mapToLong(own -> {
                    NumberRanges gone = deleted.getOrDefault(own.getKey(), NumberRanges.EMPTY);
                    return own.getValue().plus(gone).count() - gone.count();
                })
                .sum();
        for (RunRecord run : ledger.runs()) {
            if (contains(serialsByNonce, run.serial())) {
                if (!hasFinished(run)) {
                    return true;
                }
                unexplained -= contains(deleted, run.serial()) ? 0 : 1;
            }
        }
        return unexplained > 0;
    }

    private static boolean hasFinished(RunRecord run) {
        return (run.state().phase() == Phase.FINISHED || run.isRepeat())
                && run.unconfirmed().isEmpty();
    }

    private static boolean contains(SortedMap<Long, NumberRanges> serials, RunSerial serial) {
        return serials.getOrDefault(serial.nonce(), NumberRanges.EMPTY).contains(serial.number());
    }
}
