package idem.cluster.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.LeaderHistory;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunSerials;
import idem.cluster.ledger.Tombstones;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.Progress;
import idem.engine.run.RunState;
import idem.engine.run.SkipReport;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
    @Test
    void aRunThatHasBeenDisputedSinceItWasArchivedIsNotWholeThere() {
        RunStatus archived = finished("");
        RunStatus disputed = finished("a replay differs" + RunState.EITHER_IS_WRONG);

        assertThat(keeping(archived).hasNothingToAddTo(archived)).isTrue();
        assertThat(keeping(disputed).hasNothingToAddTo(archived)).isFalse();
        assertThat(keeping(disputed).hasNothingToAddTo(disputed)).isTrue();
    }

    private static RunStatus finished(String error) {
        var plan = new BlobRef("", 0, List.of());
        return new RunStatus(
                1,
                "a",
                Origin.UNKNOWN,
                plan,
                Phase.FINISHED,
                5,
                Set.of(),
                0,
                0,
                7,
                Progress.NONE,
                "",
                null,
                error,
                List.of(),
                0,
                0,
                Scheduling.NONE,
                "",
                SkipReport.NONE);
    }

    private static ClusterStatus keeping(RunStatus run) {
        var leader = new Leader(1, Address.loopback(1));
        return new ClusterStatus(
                ClusterGeneration.FIRST,
                leader,
                List.of(),
                List.of(),
                List.of(),
                true,
                CopyStatus.SOUND,
                List.of(run),
                RunSerials.NONE,
                1,
                List.of(),
                List.of(),
                Tombstones.NONE,
                0,
                false,
                0,
                0,
                LeaderHistory.EMPTY,
                0,
                List.of(),
                Set.of());
    }
}
