package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import idem.examples.fanout.Fanout;
import idem.examples.stencil.Stencil;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
    private static final int VALUE_BYTES = 400_000;
    private static final Workload STENCIL =
            Workload.sized(Stencil.class, "width=4", "height=3", "steps=3000", "report_every=300");
    private static final Workload FANOUT =
            Workload.sized(Fanout.class, "holders=60", "forwarders=6", "value_bytes=" + VALUE_BYTES, "work=5000000");

    @Test
    void stencilKilledLateDoesNotReplayFromItsFirstStep() {
        var script = new Script(STENCIL, 4, 7);
        script.runUntilSaved(9);
        long killedNs = script.cluster.timeline.nowNs();
        long started = script.count("shards_started");
        long restored = script.count("shards_restored");
        Machine victim = script.machineOf("cell-1-1");
        long lost = victim.node.host.counters().get("shards");
        script.cluster.crash(victim);
        script.runUntil(() -> script.state().recoveries() == 1);
        assertThat(script.state().execution().rollbacks()).isEqualTo(lost);

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.count("shards_started")).isEqualTo(started);
        assertThat(script.count("shards_restored")).isGreaterThanOrEqualTo(restored + lost);
        assertThat(script.cluster.timeline.nowNs() - killedNs).isLessThan(killedNs / 2);
    }

    /** In this schedule, a node is lost just as another is set aside for a broken link. */
    @Test
    void aRecoveryTakesNoShardOfAHealthyNode() {
        var small = Workload.sized(Stencil.class, "width=3", "height=3", "steps=30", "report_every=3");
        assertThat(Campaign.run(small.subject(), 777_470_001, 1, 1).failures()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void fanoutSurvivesLosingTheHomeAndAForwarderBeforeTheFill(int commitsFirst) {
        var script = new Script(FANOUT, 7, 12);
        script.runUntilSaved(1);
        long committed = script.state().committedEpoch();
        script.runUntil(() -> script.state().committedEpoch() >= committed + commitsFirst);
        assertThat(script.state().results()).extracting(SavedResult::name).containsExactly("held.txt");
        List.of(script.machineOf("origin"), script.machineOf("forwarder-2")).forEach(script.cluster::crash);
        script.runUntil(() -> script.state().recoveries() > 0);
        assertThat(script.state().results()).hasSize(1);

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
    }

    @Test
    void withoutFaultsEachNodeGetsOneCopyOfAValue() {
        var script = new Script(FANOUT, 7, 12);
        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.count("future_values_received")).isGreaterThan(3);
        assertThat(script.cluster.nodes).allSatisfy(node -> {
            assertThat(node.host.counters().get("future_values_received")).isLessThanOrEqualTo(1);
            assertThat(node.bytesFromOthers).isLessThan(2 * VALUE_BYTES);
        });
    }

    @Test
    void lostCheckpointsAreRecomputed() {
        var script = new Script(STENCIL, 3, 3);
        script.runUntilSaved(5);
        script.cluster.storage.destroyCheckpoints();
        script.cluster.machines.forEach(script::restart);

        Verdict verdict = script.finish();
        assertThat(verdict.violations()).isEmpty();
        assertThat(verdict.coverage().of("recoveries from a lost checkpoint")).isEqualTo(1);
        assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
    }

    @Test
    void losingEveryCopyOfInputAndCheckpointsEndsTheRunWithNothingNew() {
        var script = new Script(STENCIL, 3, 3);
        script.runUntilSaved(5);
        List<SavedResult> saved = script.state().results();
        script.cluster.storage.destroyProgram();
        script.cluster.machines.forEach(script::restart);

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().phase()).isEqualTo(Phase.FAILED);
        assertThat(script.state().error()).startsWith("every copy of").endsWith("submit the run again");
        assertThat(script.state().results()).isEqualTo(saved);
    }
}
