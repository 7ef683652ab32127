package idem.cluster.ledger;

import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How much a disk knows of a run. A sound control group never knows less.
 *
 * @param number the run's, or {@link RunListing#NO_NUMBER}
 * @param results how many are confirmed
 * @param stopped whether its end is known, with every result up to it
 * @param unconfirmed the names of the other results of which the disk has a copy
 * @param stranded likewise, for those that it held when it left a history that had parted from another
 */
public record Extent(long number, int results, boolean stopped, Set<String> unconfirmed, Set<String> stranded) {
    /** An index hears of a save a moment late, so an unconfirmed result may have been saved just before its history ended. */
    public boolean exceeds(RunRecord run) {
        return surelyExceeds(run)
                || (run.cutShort() && lacksAny(run, unconfirmed))
                || (run.state().phase() != Phase.FINISHED && lacksAny(run, stranded));
    }

    /** Counts only what is confirmed, of which other disks may have copies that they can't name. */
    public boolean surelyExceeds(RunRecord run) {
        return results > run.state().results().size() - run.unconfirmed().size()
                || (stopped && (run.isRunning() || run.cutShort()));
    }

    private static boolean lacksAny(RunRecord run, Set<String> names) {
        return !names.isEmpty()
                && !run.state().results().stream()
                        .map(SavedResult::name)
                        .collect(Collectors.toSet())
                        .containsAll(names);
    }
}
