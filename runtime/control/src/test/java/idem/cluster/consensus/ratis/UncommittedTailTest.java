package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunRecord;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What only the tail of a log says never outranks what an index knows to have been committed. */
class UncommittedTailTest {
    private static final BlobRef BLOB = new BlobRef("a".repeat(64), 1, List.of());

    @Test
    void aTailGivesNoRunAnotherNumberAndTakesNoRunsNumber() {
        Ledger tail = submitted("anna", "ben", "cleo");

        Ledger recovered = recover(tail, submitted("ben", "cleo"));

        assertThat(recovered.runs())
                .extracting(RunRecord::id, RunRecord::identity)
                .containsExactly(tuple(1L, "ben"), tuple(2L, "cleo"), tuple(1001L, "anna"));
    }

    @Test
    void aRunThatWasPlacedKeepsItsNumberThoughOnlyATailKnowsIt() {
        var place = new RunCommand.Reassign(1, List.of(new RunCommand.Move(0, 0, RunCommand.Cause.PLACEMENT)));
        Ledger tail = submitted("anna").apply(new Entry.Advance(1, place));

        assertThat(recover(tail, Ledger.EMPTY).runs()).extracting(RunRecord::id).containsExactly(1L);
    }

    @Test
    void aTailsFinishCountsOnlyIfNoOtherEndWasCommitted() {
        Ledger running = submitted("anna");
        Ledger tail = running.apply(new Entry.Advance(1, new RunCommand.Finish(BLOB)));
        Ledger cancelled = running.apply(new Entry.Advance(1, new RunCommand.Cancel()));

        assertThat(recover(tail, cancelled).runs().getFirst().state().phase()).isEqualTo(Phase.CANCELLED);
        assertThat(recover(tail, running).runs().getFirst().state())
                .extracting(RunState::phase, RunState::error)
                .containsExactly(Phase.FINISHED, "");
    }

    private static Ledger submitted(String... identities) {
        Ledger ledger = Ledger.EMPTY;
        for (String identity : identities) {
            ledger = ledger.apply(new Entry.Submit(identity, Origin.UNKNOWN, RunState.submitted(BLOB, List.of(), 1)));
        }
        return ledger;
    }

    private static Ledger recover(Ledger tail, Ledger indexed) {
        Ledger recovered = Ledger.EMPTY.apply(new Entry.SkipRuns(1000));
        for (RunListing run : RunListing.byRun(Stream.concat(
                tail.runs().stream().map(OfflineVoterReader::unlessUncommitted),
                indexed.runs().stream().map(RunRecord::listing)))) {
            recovered = recovered.apply(new Entry.Restore(run));
        }
        return recovered;
    }
}
