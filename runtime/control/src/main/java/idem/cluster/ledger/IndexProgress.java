package idem.cluster.ledger;

import idem.cluster.transport.RunSerial;
import idem.engine.run.Phase;
import idem.engine.run.ResultList;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How much a disk knows of a run. A sound control group never knows less.
 *
 * @param number the run's, or {@link RunListing#NO_NUMBER}
 * @param results how many are confirmed
 * @param outOfTurn the names of those that were confirmed without all that came before them, of which a count says nothing
 * @param stopped whether its end is known, with every result up to it
 * @param unconfirmed the names of the other results of which the disk has a copy
 * @param disputed likewise, for those that a recovery has left out
 * @param booking null if the disk knows the run only by its results
 */
public record IndexProgress(
        long number,
        RunSerial serial,
        int results,
        Set<String> outOfTurn,
        boolean stopped,
        Set<String> unconfirmed,
        Set<String> disputed,
        @Nullable RunOptions booking) {
    /** A run whose end is not known is given its unconfirmed results too, marked as such. A twin is given none. */
    public boolean exceeds(RunRecord run) {
        return surelyExceeds(run)
                || (run.cutShort() && !run.isTwin() && lacksAny(run, unconfirmed))
                || (run.state().phase() != Phase.FINISHED && lacksAny(run, disputed));
    }

    /** Counts only what is confirmed, of which other disks may have copies that they can't name. */
    public boolean surelyExceeds(RunRecord run) {
        return results > run.state().results().size() - run.unconfirmed().size()
                || lacksAny(run, outOfTurn)
                || (stopped && ((run.isRunning() && !run.recomputing()) || run.cutShort()));
    }

    public boolean mayHaveKey(String key) {
        return booking == null || booking.hasKey(key);
    }

    private static boolean lacksAny(RunRecord run, Set<String> names) {
        return ResultList.find(names, run.state().results()).size() < names.size();
    }
}
