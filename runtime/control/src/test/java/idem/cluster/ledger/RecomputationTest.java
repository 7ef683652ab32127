package idem.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecomputationTest {
    private static final RunState SUBMITTED = RunState.submitted(blob("plan", 1), List.of(blob("pack", 1)), 1);
    private static final Origin CONFIRMED = origin(Checks.CONFIRM);

    private Ledger ledger = Ledger.EMPTY
            .apply(new Entry.Submit("run", CONFIRMED, SUBMITTED))
            .apply(new Entry.Submit("twin", origin(Checks.CONFIRM.ofTwin("run")), SUBMITTED));
    private final RunStart start = RunStart.of(run()).noLongerWaiting();

    @Test
    void aRepeatNeedsNoTwinAndEndsAsTheRunDid() {
        RunListing found = finishAndLoseTheResult();

        assertThat(run().isQueued()).isTrue();
        assertThat(run().needsTwin()).isFalse();
        assertThat(run().listing()).isEqualTo(found);
        assertThat(ledger.durableBlobs()).contains(blob("pack", 1), blob("outcome", 1));

        save(blob("bytes", 2));
        advance(new RunCommand.FinishInTrouble(blob("outcome", 2), "halted"));

        assertThat(run().state().phase()).isEqualTo(Phase.FINISHED);
        assertThat(run().state().durableBlobs()).containsExactly(blob("bytes", 2), blob("outcome", 1, 2));
    }

    @Test
    void aRepeatThatIsCancelledOrFailsLeavesTheRunFinished() {
        RunListing found = finishAndLoseTheResult();

        for (RunCommand stop : List.of(new RunCommand.Cancel(), new RunCommand.Fail("no memory"))) {
            ledger = ledger.apply(new Entry.Restore(found, start));
            assertThat(run().isRunning()).isTrue();
            advance(stop);

            assertThat(run().state().phase()).isEqualTo(Phase.FINISHED);
            assertThat(run().listing()).isEqualTo(found);
        }
    }

    @Test
    void otherBytesNeverTakeALostResultsPlace() {
        finishAndLoseTheResult();

        save(blob("other", 2));

        assertThat(RunState.disputesResults(run().state().error())).isTrue();
        assertThat(run().state().results()).extracting(SavedResult::sha256).containsExactly("bytes");
    }

    @Test
    void aFurtherRecoveryDoesNotTakeTheRepeatBackToItsBeginning() {
        RunListing found = finishAndLoseTheResult();
        RunRecord before = run();

        ledger = ledger.apply(new Entry.Restore(found, start));

        assertThat(run()).isEqualTo(before);
    }

    @Test
    void aRestoredRunThatEndedOnAnotherBuildKeepsThatEndAndOrigin() {
        Ledger backup = ledger;
        ledger = ledger.apply(
                new Entry.Rewire(1, 0, new Rewiring("new", "", "", blob("plan", 1), List.of(), 1, SUBMITTED.line())));
        RunListing found = finishAndLoseTheResult();

        ledger = backup.apply(new Entry.Restore(found));

        assertThat(run().isRunning()).isFalse();
        assertThat(run().listing()).isEqualTo(found);
    }

    @Test
    void aLossIsSeenThoughTheRecoveryNamesOtherChunks() {
        save(blob("bytes", 1));
        advance(new RunCommand.Finish(blob("outcome", 1)));
        var cutOtherwise = SavedResult.of("result", "bytes", List.of(blob("by"), blob("tes")));

        ledger = ledger.apply(new Entry.Restore(run().listing().withResults(List.of(cutOtherwise), List.of()), start));

        assertThat(run().isRepeat()).isTrue();
    }

    private RunListing finishAndLoseTheResult() {
        save(blob("bytes", 1));
        advance(new RunCommand.FinishInTrouble(blob("outcome", 1), "halted"));
        RunListing found = run().listing().withBlobs(blob -> blob.sha256().equals("bytes") ? blob("bytes") : blob);
        ledger = ledger.apply(new Entry.Restore(found, start));
        return found;
    }

    private void save(BlobRef bytes) {
        int epoch = run().state().execution().epoch();
        advance(new RunCommand.Reassign(epoch, List.of(new RunCommand.Move(0, 1, RunCommand.Cause.PLACEMENT))));
        advance(new RunCommand.Save(0, epoch + 1, List.of(new SavedResult("result", bytes)), List.of()));
    }

    private void advance(RunCommand command) {
        ledger = ledger.apply(new Entry.Advance(1, command));
    }

    private RunRecord run() {
        return ledger.run(1).orElseThrow();
    }

    private static Origin origin(Checks checks) {
        return new Origin("p", blob("jar", 1), "", blob("inputs", 1), "", "", 0, RunOptions.NONE.with(checks));
    }

    private static BlobRef blob(String sha256, Integer... holders) {
        return new BlobRef(sha256, 1, List.of(holders));
    }
}
