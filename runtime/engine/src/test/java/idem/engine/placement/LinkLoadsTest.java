package idem.engine.placement;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.engine.partition.PlacementOrder;
import idem.engine.ports.ClusterScale;
import idem.engine.ports.Member;
import idem.engine.trace.ResultTrace;
import idem.engine.trace.Span;
import idem.engine.trace.WaitKind;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A run with a dedicated hub, on nodes of many cores whose links are busier than those. */
class LinkLoadsTest {
    private static final long SECOND = 1_000_000_000;
    private static final int NODES = 32;
    private static final int WORKERS = 20 * NODES;
    private static final int HUB = WORKERS;
    private static final int HUB_NODE = HUB % NODES;
    private static final int BUSY_NODE = 7;

    private final List<Member> members = IntStream.range(0, NODES)
            .mapToObj(node -> new Member(node, node, node, 8, false, false))
            .toList();
    private final int[] owners =
            IntStream.rangeClosed(0, HUB).map(shard -> shard % NODES).toArray();
    private final Rebalancer rebalancer = new Rebalancer(
            new PlacementOrder(new int[0], new int[0], HUB).withDedicated(new int[] {HUB}),
            owners.length,
            members,
            ClusterScale.SMALL,
            0);
    private IntToDoubleFunction coresOf = _ -> 0.1;
    private IntFunction<Traffic> trafficOf = _ -> Traffic.NONE;
    private long nowNs;

    @Test
    void aHubThatFillsItsLinkIsSoonLeftAloneAndThenNothingMoves() {
        trafficOf = shard -> receiving(shard == HUB ? 130 : 5, 0);

        assertThat(run(5)).hasSize(WORKERS / NODES);
        assertThat(IntStream.rangeClosed(0, HUB).filter(shard -> owners[shard] == HUB_NODE))
                .containsExactly(HUB);
        assertThat(run(60)).isEmpty();
    }

    @Test
    void coresAreEvenedOnlyIfThatRepaysADearRound() {
        coresOf = shard -> shard % NODES == BUSY_NODE ? 0.15 : 0.1;
        assertThat(run(60)).isEmpty();

        overloadOneNode();
        assertThat(run(21)).isNotEmpty();
    }

    @Test
    void evenForALargeGainTheyAreNotEvenedJustAfterTheStart() {
        overloadOneNode();

        assertThat(run(17)).isEmpty();
        assertThat(run(2)).isNotEmpty();
    }

    @Test
    void andNotByPartingShardsThatMostlySendToEachOther() {
        overloadOneNode();
        trafficOf = shard -> receiving(5, shard % NODES == BUSY_NODE ? 10 : 0);

        assertThat(run(60)).isEmpty();
    }

    @Test
    void norByFillingALink() {
        overloadOneNode();
        IntToDoubleFunction usual = coresOf;
        int crowded = BUSY_NODE + 1;
        coresOf = shard -> shard % NODES == crowded ? 0.01 : usual.applyAsDouble(shard);
        trafficOf = shard -> receiving(shard % NODES == crowded ? 7 : 5, 0);

        assertThat(run(30).values()).isNotEmpty().doesNotContain(crowded);
    }

    @Test
    void aNodeWhoseReplayRoundsWaitForKeepsItsShards() {
        assertThat(runWaitingFor(WaitKind.REPLAY, 30)).isEmpty();
    }

    @Test
    @OpenBug(name = "node-with-a-slow-link-keeps-its-shards", symptom = "the shards that left")
    void oneWhoseLinkTheyKeepWaitingForLosesMostOfThem() {
        assertThat(runWaitingFor(WaitKind.NETWORK, 30).keySet())
                .filteredOn(shard -> shard % NODES == BUSY_NODE)
                .as("the shards that left")
                .hasSizeGreaterThan(WORKERS / NODES / 2);
    }

    /** Results come four a second, and each has waited for the busy node for most of its half second. */
    private Map<Integer, Integer> runWaitingFor(WaitKind kind, int seconds) {
        Map<Integer, Integer> moves = new TreeMap<>();
        for (int result = 0; result < 4 * seconds; result++) {
            long startUs = nowNs / 1_000 + 250_000L * (result % 4);
            long endUs = startUs + 500_000;
            var wait = new Span(kind, BUSY_NODE, Span.NO_NODE, "", "", startUs, endUs, 300_000);
            rebalancer.hear(new ResultTrace("", kind, Span.NO_NODE, startUs, List.of(wait), Map.of(), 0, endUs, endUs));
            moves.putAll(run(result % 4 == 3 ? 1 : 0));
        }
        return moves;
    }

    private void overloadOneNode() {
        coresOf = shard -> shard % NODES == BUSY_NODE ? 0.3 : 0.1;
    }

    private static Traffic receiving(long remoteMegabytes, long localMegabytes) {
        long scale = 1_000_000L * Traffic.SECONDS;
        return new Traffic(new int[0], new long[0], 0, 0, 0, scale * remoteMegabytes, scale * localMegabytes);
    }

    /** Returns the moves of so many seconds. */
    private Map<Integer, Integer> run(int seconds) {
        Map<Integer, Integer> moves = new TreeMap<>();
        for (int second = 0; second < seconds; second++) {
            nowNs += SECOND;
            members.forEach(member -> rebalancer.hear(member.node(), 1 << 30, loadsOn(member.node()), nowNs));
            moves.putAll(rebalancer.improve(owners.clone(), members, nowNs));
            moves.forEach((shard, node) -> owners[shard] = node);
        }
        return moves;
    }

    private List<ShardLoad> loadsOn(int node) {
        return IntStream.range(0, owners.length)
                .filter(shard -> owners[shard] == node)
                .mapToObj(shard -> new ShardLoad(
                        shard,
                        SECOND,
                        (long) (coresOf.applyAsDouble(shard) * SECOND),
                        0,
                        1_000,
                        0,
                        trafficOf.apply(shard)))
                .toList();
    }
}
