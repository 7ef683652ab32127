package idem.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Applicant;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.net.Address;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
    private final AwakeClock clock = new AwakeClock(0);
    private final FailureDetector detector = new FailureDetector(clock);
    private Ledger ledger = Ledger.EMPTY.apply(new Entry.Join(new Applicant(1, "a", Address.loopback(1000), "m", 1)));
    private long nowNs;

    @Test
    void aNewLeaderGivesANodeItsTimeAndThenSuspectsIt() {
        assertThat(verdicts()).isEmpty();
        run(FailureDetector.SILENCE_MS - 100);
        assertThat(verdicts()).isEmpty();
        run(200);
        assertThat(verdicts()).containsExactly(new Entry.Suspect(0));
    }

    @Test
    void theLeadersOwnPauseCountsAgainstNobody() {
        detector.heard(node());
        clock.advanceTo(TimeUnit.SECONDS.toNanos(15));
        assertThat(verdicts()).isEmpty();
    }

    @Test
    void aRefusedConnectionCountsAtOnceAndAHeartbeatUndoesIt() {
        detector.heard(node());
        detector.refused(node());
        assertThat(verdicts()).containsExactly(new Entry.Suspect(0));
        ledger = ledger.apply(new Entry.Suspect(0));
        assertThat(verdicts()).isEmpty();
        detector.heard(node());
        assertThat(verdicts()).containsExactly(new Entry.Revive(0));
    }

    @Test
    void aNewLeaderDoesNotReviveANodeThatItHasNotHeard() {
        ledger = ledger.apply(new Entry.Suspect(0));
        assertThat(verdicts()).isEmpty();
    }

    private NodeRecord node() {
        return ledger.roster().disks().getFirst();
    }

    private List<Entry> verdicts() {
        return detector.verdicts(ledger.roster());
    }

    private void run(long millis) {
        for (long ms = 0; ms < millis; ms += 20) {
            nowNs += TimeUnit.MILLISECONDS.toNanos(20);
            clock.advanceTo(nowNs);
        }
    }
}
