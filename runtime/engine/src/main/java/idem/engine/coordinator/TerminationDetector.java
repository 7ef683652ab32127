package idem.engine.coordinator;

import idem.engine.protocol.Publications;
import idem.engine.protocol.TerminationCounts;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.verifier.outcome.TapeFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides from consecutive epochs whether a run has stopped moving. Most ends {@linkplain #showsEndAlone show in one}.
 *
 * <p>A shard counts as busy unless all that it sent before its checkpoint has arrived. So if two epochs in a row show
 * the same activity and nobody busy, no message was in flight. A third covers futures: every shard reminds the homes of
 * those it still lacks during each epoch, and a home that can help counts that as activity, which the next one shows.
 *
 * @param streak how many epochs in a row, up to {@code epoch}, had this census and nobody busy
 */
record TerminationDetector(int epoch, TerminationCounts census, int streak) {
    static final TerminationDetector UNKNOWN = new TerminationDetector(-1, TerminationCounts.NOTHING, 0);

    /** Adds the next epoch's census. Counts can repeat after a rollback, so start afresh after any change of owners. */
    TerminationDetector then(int nextEpoch, TerminationCounts next) {
        if (next.busy() > 0) {
            return new TerminationDetector(nextEpoch, next, 0);
        }
        boolean unchanged = nextEpoch == epoch + 1 && next.equals(census);
        return new TerminationDetector(nextEpoch, next, unchanged ? streak + 1 : 1);
    }

    RunCommand.Verdict verdict() {
        if (census.held() > 0) {
            return streak >= 2 ? RunCommand.Verdict.STALLED : RunCommand.Verdict.MOVING;
        }
        return streak >= 3 ? RunCommand.Verdict.ENDED : RunCommand.Verdict.MOVING;
    }

    /**
     * Says whether the latest epoch shows the end by itself. Only a channel's words, credit or a future's value can wake an
     * object. Here every word that was sent has been received, and nobody lacks credit, or a value that it has not named.
     */
    boolean showsEndAlone(List<SavedResult> saved) {
        return census.unfinished() == 0
                && census.held() == 0
                && census.doubts() == 0
                && census.withheld().count() == 0
                && audit(saved) == null;
    }

    /** Says why a run that has ended must not finish with the results that are {@code saved}, or returns null. */
    @Nullable
    String audit(List<SavedResult> saved) {
        if (census.imbalance() != 0) {
            return "at the end, what objects had sent differed from what was received: a replay went another way"
                    + RunState.EITHER_IS_WRONG;
        }
        // Tapes are published after the end, so a run that has gone back since may have saved some.
        Publications withoutTapes = Publications.of(saved.stream()
                .filter(result -> !TapeFormat.isTape(result.name()))
                .toList());
        if (!census.published().equals(Publications.of(saved))
                && !census.published().equals(withoutTapes)) {
            return "at the end, the " + census.published().count() + " results that objects had published were not the "
                    + saved.size() + " that were saved: a replay went another way, so the program or a machine is not"
                    + " deterministic, or else Idem has lost some";
        }
        return null;
    }
}
