package idem.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.Member;
import idem.engine.protocol.ReplayAgreement;
import idem.engine.protocol.Report;
import idem.engine.protocol.WorkAtRisk;
import idem.engine.run.Progress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QuarantineTest {
    private static final long SECOND = 1_000_000_000;

    private final Quarantine quarantine = new Quarantine();
    private final List<Member> live = IntStream.range(0, 3)
            .mapToObj(node -> new Member(node, node, node, 1, false, false))
            .toList();
    private long nowNs;

    @Test
    void aNodeThatOthersCannotReachIsSoonSetAside() {
        assertThat(admittedAfter(2, false, List.of(0))).containsExactly(1, 2);
    }

    @Test
    void aSwampedNodeKeepsItsShardsEvenIfTheComplaintsOutlastTheFloodALittle() {
        assertThat(admittedAfter(20, true, List.of(0))).hasSize(3);
        assertThat(admittedAfter(2, false, List.of(0))).hasSize(3);
        assertThat(admittedAfter(5, false, List.of())).hasSize(3);
        assertThat(admittedAfter(20, true, List.of(0))).hasSize(3);
    }

    @Test
    void aFloodIsNoExcuseForEver() {
        assertThat(admittedAfter(35, true, List.of(0))).containsExactly(1, 2);
    }

    @Test
    void aCrowdWhoseComplaintsComeAndGoIsLeftAloneButALastingSplitIsNot() {
        List<Member> crowd = crowd();
        for (int second = 0; second < 120; second++) {
            int shift = second / 20;
            complain(node -> node % 10 == 0 ? List.of(node + 1 + shift) : List.of());
        }
        assertThat(quarantine.admitted(crowd, nowNs)).hasSize(600);
        for (int second = 0; second < 62; second++) {
            complain(node -> node < 200 ? List.of(200 + node, 400 + node) : List.of());
        }
        assertThat(quarantine.admitted(crowd, nowNs)).hasSize(400).allMatch(member -> member.node() >= 200);
    }

    /** Forty nodes each can't reach some other, and a stalled run meets only ten of them at a time. */
    @Test
    void nodesThatAreFoundInWavesAreAllSetAsideWithinAMinuteAWave() {
        List<Member> crowd = crowd();
        for (int second = 0;
                second < 4 * 61 && quarantine.admitted(crowd, nowNs).size() > 560;
                second++) {
            List<Integer> wave = quarantine.admitted(crowd, nowNs).stream()
                    .map(Member::node)
                    .filter(node -> node < 40)
                    .limit(10)
                    .toList();
            complain(node -> wave.contains(node) ? List.of(100 + node) : List.of());
        }

        assertThat(quarantine.admitted(crowd, nowNs).size()).isEqualTo(560);
    }

    private static List<Member> crowd() {
        return IntStream.range(0, 600)
                .mapToObj(node -> new Member(node, node, node, 1, false, false))
                .toList();
    }

    private void complain(IntFunction<List<Integer>> unreachable) {
        Map<Integer, Report.Status> statuses = new HashMap<>();
        IntStream.range(0, 600).forEach(node -> statuses.put(node, status(false, unreachable.apply(node))));
        nowNs += SECOND;
        quarantine.judge(statuses, statuses.keySet(), nowNs);
    }

    /** Lets time pass while nodes 1 and 2 complain, and node 0 may be swamped. */
    private List<Integer> admittedAfter(int seconds, boolean swamped, List<Integer> unreachable) {
        Report.Status others = status(false, unreachable);
        for (int i = 0; i < seconds; i++) {
            nowNs += SECOND;
            quarantine.judge(Map.of(0, status(swamped, List.of()), 1, others, 2, others), Set.of(0, 1, 2), nowNs);
        }
        return quarantine.admitted(live, nowNs).stream().map(Member::node).toList();
    }

    private static Report.Status status(boolean swamped, List<Integer> unreachable) {
        return new Report.Status(
                2,
                false,
                false,
                false,
                swamped,
                true,
                0,
                unreachable,
                Progress.NONE,
                WorkAtRisk.NONE,
                List.of(),
                false,
                0,
                ReplayAgreement.NONE,
                List.of());
    }
}
