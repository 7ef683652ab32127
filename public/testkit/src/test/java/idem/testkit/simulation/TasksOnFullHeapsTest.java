package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.host.MemoryHistory;
import idem.engine.shard.Tuning;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TasksOnFullHeapsTest {
    /** With one shard, the borrower has none of its own. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aNodeThatBorrowedTasksHaveFilledBorrowsNoMoreAndTheRunFinishes(int shards) {
        var script = script(Workload.sized(TasksTest.Paced.class, "lag=30"), 2, shards);
        script.runUntil(() -> script.count("tasks_borrowed") > 0);
        Node borrower = script.cluster.nodes.get(1 - script.machineOf("worker").node.number);

        GatheringTest.fill(script, borrower.number);

        GatheringTest.assertFinishes(script);
        assertThat(borrower.host.counters().get("tasks_borrowed"))
                .as("by its next host")
                .isZero();
    }

    @Test
    void aRunGoesOnIfItFillsANodeWithSeveralTasksHalfDone() {
        var script = script(Workload.sized(TasksTest.Hogged.class), 1, 1);
        script.runUntilSaved(1);

        GatheringTest.fill(script, 0);

        GatheringTest.assertFinishes(script);
    }

    @Test
    void theRetryWaitsForTasksThatCannotBePausedAndIsNotBlamedForThem() {
        var script = script(Workload.sized(TasksTest.Hogged.class), 1, 1);
        script.runUntilSaved(1);
        Node node = script.cluster.nodes.getFirst();
        node.hasStraggler = true;

        for (int filling = 0; filling < 2; filling++) {
            GatheringTest.fill(script, 0);
            long untilNs = script.cluster.timeline.nowNs() + 3 * Timeline.SECOND;
            script.runUntil(() -> script.cluster.timeline.nowNs() > untilNs);

            assertThat(script.count("shards")).isOne();
            assertThat(script.count("shards_started") + script.count("shards_restored"))
                    .as("shards that the next host has launched")
                    .isZero();
        }

        node.hasStraggler = false;
        GatheringTest.assertFinishes(script);
    }

    @Test
    void tasksThatRunInTurnStillGetPastAVeryLongOne() {
        var script = script(Workload.sized(TasksTest.Hogged.class), 1, 1);
        script.runUntil(() -> script.state().execution().hasBegun());
        script.cluster.nodes.getFirst().host.useHistory(new MemoryHistory(0, true));

        script.runUntilSaved(1);

        assertThat(script.cluster.timeline.nowNs()).isGreaterThan(4 * Timeline.SECOND);
        assertThat(script.state().results().getFirst().name()).isEqualTo("quick");
    }

    @Test
    void aPauseInTheMiddleOfASliceDoesNotEndATasksTurn() {
        long pauseNs = 5 * Timeline.SECOND;
        var script = script(Workload.sized(TasksTest.Hogged.class), 1, 1);
        script.runUntil(() -> script.state().execution().hasBegun());
        script.cluster.nodes.getFirst().host.useHistory(new MemoryHistory(0, true));
        script.runUntil(() -> script.cluster.timeline.nowNs() > Timeline.SECOND);

        // A slice reads the clock about twenty times.
        var readingsLeft = new AtomicInteger(10);
        script.cluster.midSlice = node -> {
            if (readingsLeft.decrementAndGet() == 0) {
                node.standStill(pauseNs);
            }
        };
        script.runUntilSaved(1);

        assertThat(script.cluster.timeline.nowNs()).isGreaterThan(4 * Timeline.SECOND + pauseNs);
        assertThat(script.state().results().getFirst().name()).isEqualTo("quick");
    }

    private static Script script(Workload workload, int machines, int shards) {
        return new Script(workload, Conditions.calm(machines, shards, new Tuning(Timeline.MS, 8, 1 << 20, false)));
    }
}
