package idem.engine.placement;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.partition.PlacementOrder;
import idem.engine.ports.Member;
import idem.engine.trace.ResultTrace;
import idem.engine.trace.Span;
import idem.engine.trace.WaitKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A run with a hub whose nodes all report the same load, and which publishes ten results a second. */
class BottlenecksTest {
    private static final int NODES = 40;
    private static final int SHARDS = 6 * (NODES - 1) + 1;
    private static final int LAST = 17;
    private static final double ROUND_AMONG_HUNDREDS_SECONDS = 1.25;
    private static final long ROUND_US = 100_000;

    private final ModelRun run = new ModelRun(
            NODES, SHARDS, 0.02, new PlacementOrder(new int[0], new int[0], SHARDS - 1).withDedicated(new int[] {
                        SHARDS - 1
                    }));
    private int results;

    @Test
    void aNodeOnWhoseCoreResultsKeepWaitingLosesMostOfItsLoadAndDoesNotSoonGetItBack() {
        pass(4, WaitKind.RUNNING, _ -> LAST);
        long had = run.shardsOn(LAST);

        pass(2, WaitKind.CORE, result -> result % 2 == 0 ? LAST : result % NODES);
        pass(15, WaitKind.CORE, result -> result % NODES);

        assertThat(run.shardsOn(LAST)).isBetween(1L, (had - 1) / 2);
    }

    @Test
    void norIsItGivenALostNodesShardsThoughItIsTheEmptiest() {
        pass(4, WaitKind.RUNNING, _ -> LAST);
        pass(2, WaitKind.CORE, result -> result % 2 == 0 ? LAST : result % NODES);
        pass(15, WaitKind.CORE, result -> result % NODES);

        assertThat(run.shrinkTo(run.members.subList(0, NODES - 2)).values())
                .isNotEmpty()
                .doesNotContain(LAST);
    }

    @Test
    void itLosesLoadInARunWhoseEveryRoundEmptiesSomeOtherNodeToo() {
        pass(4, WaitKind.RUNNING, _ -> LAST);
        long had = run.shardsOn(LAST);

        for (int node = 20; node < 24; node++) {
            List<Member> members = new ArrayList<>(run.members);
            members.set(node, new Member(node, node, node, 1, false, true));
            run.members = members;
            while (run.shardsOn(node) > 0) {
                pass(1, WaitKind.CORE, result -> result % 5 == 0 ? LAST : result % NODES);
            }
        }

        assertThat(run.shardsOn(LAST)).isBetween(1L, 2 * had / 3);
    }

    @Test
    void waitsThatAreSpreadOrThatNoMoveWouldShortenMoveNothing() {
        pass(10, WaitKind.RUNNING, _ -> LAST);
        int before = run.moves;

        pass(10, WaitKind.CORE, result -> result % NODES);
        pass(10, WaitKind.NETWORK, _ -> LAST);

        assertThat(run.moves).isEqualTo(before);
    }

    @Test
    void amongHundredsABadSecondIsNotWorthARoundButABadStartIs() {
        var bottlenecks = new Bottlenecks(true);
        for (int i = 0; i < 10; i++) {
            bottlenecks.hear(nextResult(WaitKind.CORE, _ -> LAST));
        }
        assertThat(Placer.repays(bottlenecks.dragOf(LAST), ROUND_AMONG_HUNDREDS_SECONDS))
                .isFalse();

        for (int i = 0; i < 7; i++) {
            bottlenecks.hear(nextResult(WaitKind.CORE, _ -> LAST));
        }
        assertThat(Placer.repays(bottlenecks.dragOf(LAST), ROUND_AMONG_HUNDREDS_SECONDS))
                .isTrue();
        assertThat(IntStream.range(0, NODES).filter(node -> bottlenecks.dragOf(node) > 0))
                .containsExactly(LAST);
    }

    private void pass(int seconds, WaitKind kind, IntUnaryOperator nodeOfResult) {
        for (int second = 0; second < seconds; second++) {
            for (int i = 0; i < 10; i++) {
                run.rebalancer.hear(nextResult(kind, nodeOfResult));
            }
            run.run(1);
        }
    }

    private ResultTrace nextResult(WaitKind kind, IntUnaryOperator nodeOfResult) {
        long startUs = ROUND_US * results++;
        long endUs = startUs + ROUND_US;
        var span = new Span(
                kind, nodeOfResult.applyAsInt(results), Span.NO_NODE, "", "", startUs, endUs, ROUND_US * 3 / 4);
        return new ResultTrace("r" + results, WaitKind.UNTRACED, 0, startUs, List.of(span), Map.of(), 0, endUs, endUs);
    }
}
