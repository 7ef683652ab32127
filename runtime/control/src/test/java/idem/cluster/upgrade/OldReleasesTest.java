package idem.cluster.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.access.Change;
import idem.cluster.ledger.Holds;
import idem.cluster.ledger.NumberRanges;
import idem.cluster.ledger.Safeguards;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.DiskContents;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A disk has the log of changes, and no record of the run, as when its index is damaged or behind. */
class OldReleasesTest {
    private static final Change HOLD = line(1, "hold run held (audit)", "done");
    private static final Tombstones OF_SOME_RUN =
            new Tombstones(new TreeMap<>(), Set.of("some"), NumberRanges.of(List.of(1L)), Safeguards.NONE, Holds.NONE);

    @Test
    void aHoldThatIsInForceIsNotLifted() {
        assertThat(lifts(OF_SOME_RUN, HOLD)).isFalse();
        assertThat(lifts(OF_SOME_RUN, HOLD, line(3, "release run held", "done"), line(5, HOLD.action(), "done")))
                .isFalse();
    }

    @Test
    void norIsOneWhoseReleaseMayNotHaveTakenEffect() {
        assertThat(lifts(OF_SOME_RUN, HOLD, line(2, "release run held", ""))).isFalse();
    }

    @Test
    void aReleaseThatWasDoneCountsOnlyIfTheRunMayHaveBeenDeleted() {
        Change release = line(3, "release run held", "done");

        assertThat(lifts(OF_SOME_RUN, HOLD, release)).isTrue();
        assertThat(lifts(Tombstones.NONE, HOLD, release)).isFalse();
    }

    private static boolean lifts(Tombstones known, Change... log) {
        return !new OldReleases(List.of(log))
                .addedTo(new DiskContents(List.of(), Set.of(), List.of()).with(known))
                .equals(known);
    }

    private static Change line(long number, String action, String outcome) {
        return new Change(1, number, number, "", "", "", action, outcome);
    }
}
