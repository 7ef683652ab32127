package idem.cluster.ledger;

import idem.engine.run.SavedResult;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How much a disk knows of a run. A sound control group never knows less.
 *
 * @param results how many are confirmed
 * @param stopped whether its end is known, with every result up to it
 * @param unconfirmed the names of the other results of which the disk has a copy
 */
public record Extent(int results, boolean stopped, Set<String> unconfirmed) {
    public boolean exceeds(RunRecord run) {
        return results > run.state().results().size() - run.unconfirmed().size()
                || (stopped && (run.isRunning() || run.cutShort()))
                || (run.cutShort() && hasUnconfirmedBeyond(run));
    }

    /** An index hears of a save a moment late, so any of these may have been saved just before the run was cut short. */
    private boolean hasUnconfirmedBeyond(RunRecord run) {
        return !unconfirmed.isEmpty()
                && !run.state().results().stream()
                        .map(SavedResult::name)
                        .collect(Collectors.toSet())
                        .containsAll(unconfirmed);
    }
}
