package idem.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LedgerLimitTest {
    private final LedgerLimit limit = new LedgerLimit(30 << 20);

    @Test
    void manySmallRunsFillTheLedgerUntilSomeAreDeleted() {
        Ledger ledger = Ledger.EMPTY;
        while (limit.objectionTo(Origin.UNKNOWN, ledger).isEmpty()) {
            assertThat(ledger.runs()).hasSizeLessThan(2000);
            ledger = ledger.apply(stopped("run" + ledger.lastRun(), 1));
        }

        assertThat(ledger.runs()).hasSizeGreaterThan(1000);
        assertThat(limit.objectionTo(Origin.UNKNOWN, ledger).orElseThrow())
                .contains("10 MiB of the leader's heap of 30 MiB", "idem delete");
        assertThat(limit.objectionTo(Origin.UNKNOWN, ledger.apply(new Entry.Delete("run0"))))
                .isEmpty();
    }

    @Test
    void soDoesOneRunOfManyResults() {
        assertThat(limit.objectionTo(Origin.UNKNOWN, Ledger.EMPTY.apply(stopped("run", 10_000))))
                .isPresent();
    }

    @Test
    void queuedRunsBeginAndResultsAreSavedUpToHigherLimits() {
        limit.follow(Ledger.EMPTY.apply(stopped("run", 7_000)), 0);
        assertThat(limit.letsRunsBegin()).isTrue();

        limit.follow(Ledger.EMPTY.apply(stopped("run", 9_000)), 1_000);
        assertThat(limit.letsRunsBegin()).isFalse();
        assertThat(limit.objectionToSaving()).isEmpty();

        limit.follow(Ledger.EMPTY.apply(stopped("run", 11_000)), 2_000);
        assertThat(limit.objectionToSaving()).isPresent();
    }

    private static Entry stopped(String identity, int results) {
        List<SavedResult> saved = IntStream.range(0, results)
                .mapToObj(n -> new SavedResult("r" + n, new BlobRef(identity + n, n, List.of())))
                .toList();
        return new Entry.Submit(identity, Origin.UNKNOWN, RunState.stopped(Phase.CANCELLED, saved, null, ""), 1);
    }
}
