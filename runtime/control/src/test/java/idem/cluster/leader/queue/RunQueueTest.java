package idem.cluster.leader.queue;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.leader.AwakeClock;
import idem.cluster.leader.Term;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.Origin;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunQueueTest {
    /** Listing places commits nothing, and asks no node. */
    private final RunQueue queue = new RunQueue(new Term(null, 0, null, null, null), new AwakeClock(0), null, null);

    @Test
    void aListingHasThePlacesOfItsOwnLedgerThoughTheQueueHasMovedOn() {
        RunState state = RunState.submitted(new BlobRef("plan", 1, List.of()), List.of(), 1);
        Ledger earlier = Ledger.EMPTY;
        for (String identity : List.of("running", "first", "second", "third")) {
            earlier = earlier.apply(new Entry.Submit(identity, Origin.UNKNOWN, state));
        }
        Ledger later = earlier.apply(new Entry.Advance(2, new RunCommand.Cancel()));

        assertThat(placesIn(later)).containsExactly(0, 0, 1, 2);
        assertThat(placesIn(earlier)).containsExactly(0, 1, 2, 3);
    }

    private List<Integer> placesIn(Ledger ledger) {
        return ledger.runs().stream().map(run -> queue.placeOf(run, ledger)).toList();
    }
}
