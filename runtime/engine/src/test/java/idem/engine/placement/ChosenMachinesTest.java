package idem.engine.placement;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.partition.PlacementOrder;
import idem.engine.ports.ClusterScale;
import idem.engine.ports.Member;
import idem.engine.trace.ResultTrace;
import idem.engine.trace.Span;
import idem.engine.trace.WaitKind;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A run with merges and a hub among hundreds of machines, which spends most of each round waiting. */
class ChosenMachinesTest {
    private static final int NODES = 300;
    private static final int HUB = 6 * NODES;
    private static final int VOTERS = 5;
    private static final long SECOND = 1_000_000_000;
    private static final int USUAL = 1_000;
    private static final int BAD = 500;
    private static final PlacementOrder LINE = new PlacementOrder(
                    IntStream.rangeClosed(0, HUB).toArray(),
                    IntStream.rangeClosed(0, HUB).map(_ -> 1).toArray(),
                    HUB)
            .withDedicated(new int[] {HUB});

    private final ModelRun run = new ModelRun(NODES, HUB + 1, 0.002, LINE);

    ChosenMachinesTest() {
        run.waitingSeconds = 0.1;
    }

    @Test
    void itStartsWithoutTheWorstMachinesAndStaysThere() {
        start(node -> node % 10 == 7 ? BAD : USUAL);

        run.run(60);

        assertThat(run.owners)
                .doesNotContain(
                        IntStream.range(0, NODES / 10).map(i -> 10 * i + 7).toArray());
        assertThat(run.moves).isZero();
    }

    @Test
    void itLeavesOutNoMoreThanASixth() {
        start(node -> node % 3 == 0 ? BAD + node : USUAL);

        assertThat(IntStream.of(run.owners).distinct().count()).isGreaterThan(NODES * 4 / 5);
    }

    @Test
    void thoseAreExactlyTheWorstSixth() {
        start(node -> node < NODES / 3 ? BAD + node : USUAL);

        assertThat(run.owners)
                .containsOnly(
                        IntStream.range(VOTERS + (NODES - VOTERS) / 6, NODES).toArray());
    }

    /** The sixth that is left out is full, so the machines that become bad now can only push others out of it. */
    @Test
    void onlyMachinesThatAreClearlyWorseTakeTheirPlace() {
        start(node -> node % 6 == 0 ? BAD : USUAL);
        assertThat(IntStream.of(run.owners)).noneMatch(node -> node % 6 == 0);

        rate(node -> node % 6 == 0 ? BAD : node % 12 == 7 ? BAD * 24 / 25 : USUAL);
        run.run(60);
        assertThat(run.moves).isZero();

        rate(node -> node % 6 == 0 ? BAD : node % 12 == 7 ? BAD / 2 : USUAL);
        run.run(30);
        assertThat(IntStream.of(run.owners)).noneMatch(node -> node % 12 == 7);
    }

    @Test
    void aClusterThatCountsAsSmallUsesEveryMachine() {
        run.rebalancer.hearScale(ClusterScale.SMALL);
        int[] all = IntStream.range(VOTERS, NODES).toArray();

        start(node -> node % 10 == 7 ? BAD : USUAL);
        assertThat(run.owners).containsOnly(all);

        run.run(30);
        assertThat(run.owners).containsOnly(all);
    }

    @Test
    void aRunWithoutMergesStartsOnEveryMachine() {
        var plain = new ModelRun(NODES, HUB, 0.002);
        rate(node -> node % 10 == 7 ? BAD : USUAL);

        assertThat(plain.rebalancer.start(run.members, 0).values()).contains(17, 27, 37);
    }

    @Test
    void oneMachineThatBecomesBadIsNotWorthARoundButManyAreWorthOne() {
        start(_ -> USUAL);
        rate(node -> node == 17 ? BAD : USUAL);
        run.run(30);
        assertThat(run.rounds).isZero();

        rate(node -> node % 20 == 17 ? BAD : USUAL);
        run.run(30);

        assertThat(run.rounds).isOne();
        assertThat(IntStream.of(run.owners)).noneMatch(node -> node % 20 == 17);
    }

    @Test
    void aNewLeaderWaitsBeforeItMovesShardsOffThem() {
        start(_ -> USUAL);
        rate(node -> node % 20 == 17 ? BAD : USUAL);
        long electedNs = 100 * SECOND;
        var next = new Rebalancer(LINE, HUB + 1, run.members, ClusterScale.LARGE, electedNs);

        assertThat(next.improve(run.owners.clone(), run.members, electedNs)).isEmpty();
        assertThat(next.improve(run.owners.clone(), run.members, electedNs + 3 * SECOND))
                .isEmpty();

        next.improve(run.owners.clone(), run.members, electedNs + 15 * SECOND)
                .forEach((shard, node) -> run.owners[shard] = node);
        assertThat(IntStream.of(run.owners)).noneMatch(node -> node % 20 == 17);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 1"})
    void badRatingsMoveShardsOnlyIfResultsWaitForThoseMachines(boolean waitsForThem, int rounds) {
        start(_ -> USUAL);
        rate(node -> node % 20 == 17 ? BAD : USUAL);

        for (int result = 0; result < 300; result++) {
            long startUs = 100_000L * result;
            long endUs = startUs + 100_000;
            int sender = waitsForThem ? 20 * (result % 15) + 17 : result;
            var hop = new Span(WaitKind.NETWORK, run.owners[HUB], sender, "", "", startUs, endUs, 60_000);
            run.rebalancer.hear(new ResultTrace(
                    "r" + result, WaitKind.UNTRACED, 0, startUs, List.of(hop), Map.of(), 0, endUs, endUs));
            if (result % 10 == 9) {
                run.run(1);
            }
        }

        assertThat(run.rounds).isEqualTo(rounds);
    }

    /** Each set would repay a round if it stayed bad. A machine comes or goes all the time, too. */
    @Test
    void machinesThatTakeTurnsAtBeingBadGetFewRounds() {
        start(_ -> USUAL);
        var random = new Random(1);

        for (int spell = 0; spell < 30; spell++) {
            int[] speeds =
                    random.ints(NODES, 0, 25).map(die -> die == 0 ? BAD : USUAL).toArray();
            speeds[run.owners[HUB]] = USUAL;
            rate(node -> speeds[node]);
            int gone = 10 + spell;
            run.shrinkTo(run.members.stream()
                    .filter(member -> member.node() != gone || gone == run.owners[HUB])
                    .toList());
            run.run(4);
        }

        assertThat(run.rounds).as("rounds in two minutes").isBetween(1, 8);
    }

    @Test
    void theShardsOfATenthScatterOverGoodMachinesAndDoNotMoveBack() {
        start(node -> node % 10 == 7 ? BAD : USUAL);
        run.run(10);
        List<Member> all = run.members;

        Map<Integer, Integer> moves = run.shrinkTo(all.stream()
                .filter(member -> member.node() % 10 != 3 || member.node() == run.owners[HUB])
                .toList());
        run.run(8);
        run.members = all;
        run.run(60);

        assertThat(moves.values()).doesNotHaveDuplicates().noneMatch(node -> node % 10 == 7);
        assertThat(run.rounds).isZero();
    }

    @Test
    void aRunThatFillsItsCoresGetsTheWorstMachinesToo() {
        run.waitingSeconds = 0;
        run.slowness = node -> node % 7 == 0 ? 1.3 : 1;
        start(node -> node % 7 == 0 ? USUAL * 10 / 13 : USUAL);
        run.rebalancer.hearSizes(new long[HUB + 1]);
        assertThat(run.shardsOn(14)).isZero();

        run.run(30);

        assertThat(IntStream.of(run.owners)).anyMatch(node -> node % 7 == 0);
    }

    @Test
    void machinesThatHaveJustBeenEmptiedStayOutForHalfAMinuteThoughTheOthersFill() {
        start(_ -> USUAL);
        run.slowness = node -> node % 7 == 0 ? 1.5 : 1;
        rate(node -> node % 7 == 0 ? USUAL * 2 / 3 : USUAL);
        for (int second = 0; second < 30 && run.rounds == 0; second++) {
            run.run(1);
        }
        assertThat(IntStream.of(run.owners)).noneMatch(node -> node % 7 == 0);

        run.waitingSeconds = 0;
        run.run(29);
        assertThat(IntStream.of(run.owners)).noneMatch(node -> node % 7 == 0);

        run.run(30);
        assertThat(IntStream.of(run.owners)).anyMatch(node -> node % 7 == 0);
    }

    private void start(IntUnaryOperator speeds) {
        rate(speeds);
        run.rebalancer.start(run.members, 0).forEach((shard, node) -> run.owners[shard] = node);
    }

    private void rate(IntUnaryOperator speeds) {
        run.members = IntStream.range(0, NODES)
                .mapToObj(node -> new Member(node, node, node, 1, node < VOTERS, false, speeds.applyAsInt(node), false)
                        .sparedIfItVotes(true))
                .toList();
    }
}
