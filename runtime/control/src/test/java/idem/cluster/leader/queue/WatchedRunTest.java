package idem.cluster.leader.queue;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.leader.queue.NeedHistory.Forecast;
import idem.cluster.leader.queue.NeedHistory.Likeness;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.Need;
import idem.cluster.ledger.Origin;
import idem.cluster.protocol.Load;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunState;
import idem.engine.run.RunUsage;
import java.util.List;
import org.junit.jupiter.api.Test;

class WatchedRunTest {
    private static final Need LONG = new Need(400, 0, 10_000, true);

    @Test
    void stateIsTakenToBeNoLargerThanTheHeapsHaveShown() {
        WatchedRun run = watched(false);
        run.see(new RunUsage(1, 1, 0, 0, 0, 6));
        assertThat(claimOf(run).heapPercent()).isEqualTo(100);

        run.see(new Load(20, 0));
        run.see(new Load(10, 0));

        assertThat(claimOf(run).heapPercent()).isEqualTo(20);
    }

    @Test
    void aRunLikeALongOneHasATrialOnlyIfItCameByItself() {
        WatchedRun inSweep = watched(false);
        WatchedRun single = watched(true);
        assertThat(claimOf(inSweep).trials()).isOne();

        List.of(inSweep, single).forEach(run -> run.expect(new Forecast(0, LONG, 0)));

        assertThat(claimOf(inSweep).trials()).isZero();
        assertThat(claimOf(single).trials()).isOne();
    }

    @Test
    void itsEndIsNoLongerKnownOnceItHasTakenTwiceAsLongAsExpected() {
        WatchedRun run = watched(false);
        run.expect(new Forecast(0, LONG, 0));
        run.see(new RunUsage(4, 4, 0, 0, 20_000, 0));
        assertThat(claimOf(run).need().isWhole()).isTrue();

        run.see(new RunUsage(4, 4, 0, 0, 20_001, 0));

        assertThat(claimOf(run).need().isWhole()).isFalse();
    }

    private static WatchedRun watched(boolean isSingle) {
        RunState state = RunState.submitted(new BlobRef("plan", 1, List.of()), List.of(), 1);
        Ledger ledger = Ledger.EMPTY.apply(new Entry.Submit("run", Origin.UNKNOWN, state));
        return new WatchedRun(ledger.runs().getFirst(), new Likeness("", 0), isSingle, 0);
    }

    private static Claim claimOf(WatchedRun run) {
        return run.claim(3, 0, false, 0);
    }
}
