package idem.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Applicant;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.net.Address;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
    private final AwakeClock clock = new AwakeClock(0);
    private final FailureDetector detector = new FailureDetector(clock);
    private Ledger ledger = Ledger.EMPTY.apply(new Entry.Join(new Applicant(1, "a", Address.loopback(1000), "m", 1)));
    private final Map<Integer, Long> heardAtMs = new HashMap<>();
    private long nowNs;

    @Test
    void aNewLeaderGivesANodeItsTimeAndThenSuspectsIt() {
        assertThat(verdicts()).isEmpty();
        run(FailureDetector.SILENCE_MS - 100);
        assertThat(verdicts()).isEmpty();
        run(200);
        assertThat(verdicts()).containsExactly(new Entry.Suspect(List.of(0)));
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
        assertThat(verdicts()).containsExactly(new Entry.Suspect(List.of(0)));
        ledger = ledger.apply(new Entry.Suspect(List.of(0)));
        assertThat(verdicts()).isEmpty();
        detector.heard(node());
        assertThat(verdicts()).containsExactly(new Entry.Revive(List.of(0)));
    }

    @Test
    void aNewLeaderDoesNotReviveANodeThatItHasNotHeard() {
        ledger = ledger.apply(new Entry.Suspect(List.of(0)));
        assertThat(verdicts()).isEmpty();
    }

    @Test
    void nodesThatAreCutOffTogetherAreSuspectedTogetherAndSoon() {
        grow(600);
        beat(5000, _ -> true, _ -> 1000);
        List<Entry> verdicts = beat(2900, node -> node >= 60, _ -> 1000);
        assertThat(verdicts)
                .containsExactly(
                        new Entry.Suspect(IntStream.range(0, 60).boxed().toList()));
    }

    @Test
    void nobodyIsSuspectedWhileHeartbeatsComeLaterAndLaterButAPauseIsFoundSoonAfterwards() {
        grow(600);
        assertThat(beat(3000, _ -> true, _ -> 1000)).isEmpty();
        assertThat(beat(20_000, _ -> true, node -> 1000 + 10 * node)).isEmpty();
        assertThat(beat(80_000, _ -> true, _ -> 1000)).isEmpty();
        assertThat(beat(2900, node -> node != 7, _ -> 1000)).containsExactly(new Entry.Suspect(List.of(7)));
    }

    @Test
    void aLeaderThatHearsNobodyWaitsLongerButNotForEver() {
        grow(100);
        beat(1000, _ -> true, _ -> 400);
        assertThat(beat(3000, _ -> false, _ -> 400)).isEmpty();
        assertThat(beat(1500, _ -> false, _ -> 400)).hasSize(1);
    }

    @Test
    void hundredsThatFallSilentTogetherAreWaitedForLonger() {
        grow(600);
        beat(5000, _ -> true, _ -> 1000);
        assertThat(beat(10_000, node -> node < 150, _ -> 1000)).isEmpty();
        assertThat(beat(4000, node -> node < 150, _ -> 1000)).hasSize(1);
    }

    @Test
    void aNewLeaderThatIsSlowToMeetHundredsSuspectsNoneOfThem() {
        grow(600);
        heardAtMs.clear();
        assertThat(beat(12_000, node -> clock.millis() >= 15L * node, _ -> 1000))
                .isEmpty();
    }

    @Test
    void aNewLeaderSoonFindsThoseThatWereCutOffWithTheOldOne() {
        grow(64);
        assertThat(beat(2300, node -> node >= 6, _ -> 400))
                .containsExactly(new Entry.Suspect(List.of(0, 1, 2, 3, 4, 5)));
    }

    @Test
    void aLesserSignOfLifePutsOffASuspicionButUndoesNone() {
        detector.unseated(node());
        for (int second = 0; second < 5; second++) {
            detector.stirred(node());
            run(1000);
            assertThat(verdicts()).isEmpty();
        }
        assertThat(beat(2000, _ -> false, _ -> 400)).hasSize(1);
        detector.stirred(node());
        assertThat(verdicts()).isEmpty();
    }

    private void grow(int nodes) {
        for (int node = 1; node < nodes; node++) {
            ledger = ledger.apply(
                    new Entry.Join(new Applicant(node, "f" + node, Address.loopback(1000 + node), "m", 1)));
            heardAtMs.put(node, -20L * (node % 50));
        }
    }

    /** Lets time pass while some nodes send heartbeats, each at its own pace, and returns the verdicts. */
    private List<Entry> beat(long millis, IntPredicate speaks, IntUnaryOperator gapMs) {
        List<Entry> all = new ArrayList<>();
        for (long ms = 0; ms < millis; ms += 20) {
            run(20);
            for (NodeRecord node : ledger.roster().disks()) {
                int id = node.node();
                if (speaks.test(id) && clock.millis() - heardAtMs.getOrDefault(id, 0L) >= gapMs.applyAsInt(id)) {
                    heardAtMs.put(id, clock.millis());
                    detector.heard(node);
                }
            }
            for (Entry verdict : verdicts()) {
                all.add(verdict);
                ledger = ledger.apply(verdict);
            }
        }
        return all;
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
