package idem.cluster.leader.queue;

import static idem.cluster.leader.queue.FairTurns.STARVING_MS;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunRecord;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunState;
import java.util.List;
import org.junit.jupiter.api.Test;

class FairTurnsTest {
    private final FairTurns turns = new FairTurns();

    @Test
    void usageHalvesInFiveMinutes() {
        turns.charge("ann", 8000);
        turns.tally(1000);
        turns.tally(601_000);

        assertThat(turns.usageOf("ann")).isEqualTo(2000);
    }

    @Test
    void aLineStarvesOnlyWhileNoneOfItsRunsStarts() {
        RunState state = RunState.submitted(new BlobRef("plan", 1, List.of()), List.of(), 1);
        List<RunRecord> line = Ledger.EMPTY
                .apply(new Entry.Submit("first", Origin.UNKNOWN, state))
                .apply(new Entry.Submit("second", Origin.UNKNOWN, state))
                .runs();
        turns.seeWaiting(line, 0);
        assertThat(turns.isStarving(line.getFirst(), STARVING_MS - 1)).isFalse();
        assertThat(turns.isStarving(line.getFirst(), STARVING_MS)).isTrue();

        turns.hadTurn(line.getFirst());
        turns.seeWaiting(line.subList(1, 2), STARVING_MS);
        assertThat(turns.isStarving(line.getLast(), STARVING_MS + 1)).isFalse();
    }
}
