package idem.cluster.speed;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.ClusterScale;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StealsTest {
    private static final int NODES = 120;

    @Test
    void atMostASixthArePreemptedAndTheyAreTheWorst() {
        assertThat(review(Steals.NONE, NODES, node -> node < 40 ? 400 - node : 10, false)
                        .preempted())
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, 20).boxed().toList());
    }

    @Test
    void noneIsIfAllLoseAlikeOrLittle() {
        assertThat(review(Steals.NONE, NODES, node -> 200 + node, false).preempted())
                .isEmpty();
        assertThat(review(Steals.NONE, NODES, node -> node < 5 ? 40 : 0, false).preempted())
                .isEmpty();
    }

    @Test
    void aClusterThatIsSmallOrSaturatedUsesEveryNode() {
        IntUnaryOperator losses = node -> node < 5 ? 300 : 0;
        Steals before = review(Steals.NONE, NODES, losses, false);

        assertThat(before.preempted()).hasSize(5);
        assertThat(review(before, NODES, losses, true).preempted()).isEmpty();
        Steals small = review(before, NODES, losses, false, ClusterScale.SMALL);
        assertThat(small.preempted()).isEmpty();
        assertThat(small.permilleOf(0)).isEqualTo(300);
    }

    @Test
    void leavingNodesOutMayFillMostOfTheOthers() {
        List<Integer> all = IntStream.range(0, NODES).boxed().toList();
        Map<Integer, Steal> reports = all.stream()
                .collect(Collectors.toMap(node -> node, node -> new Steal(node < 5 ? 300 : 0, node >= 40, 0)));
        Steals before = review(Steals.NONE, NODES, node -> node < 5 ? 300 : 0, false);

        assertThat(before.review(all, reports, ClusterScale.LARGE).preempted()).hasSize(5);
        assertThat(Steals.NONE.review(all, reports, ClusterScale.LARGE).preempted())
                .isEmpty();
    }

    @Test
    void onlyANodeThatIsClearlyWorseTakesAnothersPlace() {
        Steals first = review(Steals.NONE, NODES, node -> node < 20 ? 200 : 0, false);

        Steals next =
                review(first, NODES, node -> node < 20 ? 200 - node : node == 20 ? 350 : node == 21 ? 450 : 0, false);

        assertThat(next.preempted()).hasSize(20).contains(21).doesNotContain(19, 20);
    }

    @Test
    void aMachineWhoseWakeUpsTakeTwiceAsLongIsPreemptedThoughNothingIsStolen() {
        List<Integer> all = IntStream.range(0, NODES).boxed().toList();
        Map<Integer, Steal> reports = all.stream()
                .collect(Collectors.toMap(
                        node -> node, node -> new Steal(0, false, node == 7 ? 200_000 : 90_000 + 200L * node)));

        assertThat(Steals.NONE.review(all, reports, ClusterScale.LARGE).preempted())
                .containsExactly(7);
    }

    @Test
    void aMeterTellsOfALossAtOnceAndOfItsEndSlowly() {
        var meter = new StealMeter(new CpuTimes(0, 0, 0));
        assertThat(meter.read(new CpuTimes(200, 100, 1), 0)).isEmpty();

        assertThat(meter.read(new CpuTimes(400, 150, 81), 0).orElseThrow().permille())
                .isBetween(150, 170);

        List<Integer> later = new ArrayList<>();
        for (int reading = 1; reading <= 10; reading++) {
            meter.read(new CpuTimes(400 + 200 * reading, 150 + 200 * reading, 81), 0)
                    .ifPresent(steal -> later.add(steal.permille()));
        }
        assertThat(later).hasSizeBetween(1, 4).allMatch(permille -> permille > 50);
    }

    @Test
    void aMeterTellsOfSaturationAndTellsANewLeaderAgain() {
        var meter = new StealMeter(new CpuTimes(0, 0, 0));
        List<Steal> told = new ArrayList<>();
        for (int reading = 1; reading <= 8; reading++) {
            meter.read(new CpuTimes(200 * reading, 0, 0), 0).ifPresent(told::add);
        }
        assertThat(told).containsExactly(new Steal(0, true, 0));

        meter.forgetReports();

        assertThat(meter.read(new CpuTimes(1_800, 0, 0), 0)).contains(new Steal(0, true, 0));
    }

    private static Steals review(Steals before, int nodes, IntUnaryOperator permille, boolean saturated) {
        return review(before, nodes, permille, saturated, ClusterScale.LARGE);
    }

    private static Steals review(
            Steals before, int nodes, IntUnaryOperator permille, boolean saturated, ClusterScale scale) {
        List<Integer> all = IntStream.range(0, nodes).boxed().toList();
        Map<Integer, Steal> reports = all.stream()
                .collect(Collectors.toMap(node -> node, node -> new Steal(permille.applyAsInt(node), saturated, 0)));
        return before.review(all, reports, scale);
    }
}
