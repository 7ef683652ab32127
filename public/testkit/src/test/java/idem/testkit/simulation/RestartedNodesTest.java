package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.host.MemoryHistory;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes tell of the restarts for a full heap in their earlier lives. Each case lists how many each node has had. */
class RestartedNodesTest {
    private Script script = new Script(
            Workload.sized(Ring.class, "stops=8", "tokens=1", "laps=1000", "table_words=10", "filled=0"), 5, 5);

    @ParameterizedTest
    @ValueSource(strings = {"1 1 1", "2"})
    void aRunThatHasRestartedThreeNodesOrOneTwiceFails(String restarts) {
        script.runUntil(() -> script.state().committedEpoch() > 0);
        tellOf(restarts);

        var _ = script.finish();

        assertThat(script.state().error()).contains("ran a node out of memory");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "1 1"})
    void afterFewerItGoesOn(String restarts) {
        script.runUntil(() -> script.state().committedEpoch() > 0);
        tellOf(restarts);

        GatheringTest.assertFinishes(script);
    }

    @Test
    void twoAreEnoughIfItHasNeverGotAsFarAsACheckpoint() {
        script.runUntil(() -> script.state().execution().hasBegun());
        tellOf("1 1");

        var _ = script.finish();

        assertThat(script.state().error()).contains("ran a node out of memory");
    }

    @Test
    void aShardThatHasRestartedANodeByItselfGetsNoSecond() {
        script = new Script(
                Workload.sized(Ring.class, "stops=2", "tokens=1", "laps=500000", "table_words=10", "filled=0"), 5, 1);
        script.runUntil(() -> script.state().committedEpoch() > 0);

        blame(List.of(0));

        var _ = script.finish();
        assertThat(script.state().error()).contains("ran a node out of memory");
    }

    @Test
    void shardsThatHaveRestartedANodeTogetherAreParted() {
        script.runUntil(() -> script.state().committedEpoch() > 0);

        int epoch = script.state().execution().epoch();

        blame(List.of(0, 1, 2, 3, 4));

        script.runUntil(() -> GatheringTest.owners(script) == 5
                && script.state().execution().shards().stream()
                        .allMatch(shard -> shard.owner().incarnation() > epoch));
        GatheringTest.assertFinishes(script);
    }

    private void blame(List<Integer> shards) {
        var culprits = new MemoryHistory.Tenants(script.state().execution().epoch(), shards);
        script.cluster.nodes.getFirst().host.useHistory(new MemoryHistory(1, false, culprits));
    }

    private void tellOf(String restarts) {
        int[] counts =
                Arrays.stream(restarts.split(" ")).mapToInt(Integer::parseInt).toArray();
        for (int node = 0; node < counts.length; node++) {
            script.cluster.nodes.get(node).host.useHistory(new MemoryHistory(counts[node], false));
        }
    }
}
