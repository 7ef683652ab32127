package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.run.Phase;
import idem.engine.shard.Tuning;
import idem.engine.tasks.TaskLoan;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One object starts all its tasks at once, and then reads them in order. */
class LendingTest {
    private static final int TASKS = 120;
    private static final Workload SHORT_VALUES = tasksOf(1);

    @Test
    void oneObjectsTasksAreSharedAmongTheNodes() {
        Script alone = calm(SHORT_VALUES, 1);
        alone.runUntilSaved(TASKS);
        Script shared = calm(SHORT_VALUES, 5);
        shared.runUntilSaved(TASKS);
        assertThat(shared.cluster.timeline.nowNs()).isLessThan(alone.cluster.timeline.nowNs() * 6 / 10);
        assertThat(shared.finish().violations()).isEmpty();
        assertThat(shared.count("tasks_borrowed")).isGreaterThan(TASKS / 2);
    }

    @Test
    void tasksThatCostLessThanTheirBytesStayAtHome() {
        Script script = calm(tasksOf(TaskLoan.MOST_WORDS / 4), 5);
        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.count("tasks_borrowed")).isZero();
    }

    @Test
    void aShardRunsWhatItHasLentIfTheBorrowerDies() {
        Script script = calm(SHORT_VALUES, 5);
        script.runUntil(() -> script.count("tasks_borrowed") > 0);
        Machine lender = script.machineOf("worker");
        script.cluster.machines.stream()
                .filter(machine -> machine != lender)
                .limit(2)
                .forEach(script.cluster::crash);
        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
    }

    @Test
    void resultsThatNobodyHasWaitedForAreComputedAgainAfterALoss() {
        Script script = calm(Workload.sized(TasksTest.Paced.class, "steps=" + TASKS, "lag=30", "work=3000"), 5);
        script.runUntil(() -> script.state().committedEpoch() > 2 && script.count("tasks_borrowed") > 0);
        script.cluster.crash(script.machineOf("worker"));
        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
    }

    @ParameterizedTest
    @ValueSource(longs = {250, 500, 1000})
    void otherNodesSoonHelpWithTheTasksOfAShardThatWasLost(long crashMs) {
        Script script = calm(Workload.sized(TasksTest.Paced.class, "steps=600", "lag=600", "work=400"), 20);
        Timeline timeline = script.cluster.timeline;
        script.runUntil(() -> timeline.nowNs() > crashMs * Timeline.MS);
        script.cluster.crash(script.machineOf("worker"));
        script.runUntil(() -> script.state().recoveries() == 1);
        long recoveredNs = timeline.nowNs();
        long borrowed = script.count("tasks_borrowed");
        script.runUntil(() -> script.count("tasks_borrowed") > borrowed);
        assertThat(timeline.nowNs() - recoveredNs).isLessThan(600 * Timeline.MS);
    }

    @Test
    void loansChangeNoResultUnderRandomFaults() {
        Subject subject = Workload.sized(TasksTest.Paced.class, "steps=40", "lag=40", "work=20000")
                .subject();
        LongStream.range(0, Long.getLong("idem.lending.schedules", 12))
                .parallel()
                .forEach(seed -> assertThat(Simulation.run(subject, seed).violations())
                        .as("seed " + seed)
                        .isEmpty());
    }

    @Test
    void idleWorkersRunTheirNodesTasksAndChangeNoResultUnderRandomFaults() {
        Subject subject = Workload.sized(TasksTest.Paced.class, "steps=100", "lag=60", "work=300")
                .subject();
        List<Verdict> verdicts = LongStream.range(0, Long.getLong("idem.lending.schedules", 12))
                .parallel()
                .mapToObj(seed -> Simulation.run(subject, seed))
                .toList();
        assertThat(verdicts)
                .filteredOn(verdict -> !verdict.violations().isEmpty())
                .isEmpty();
        assertThat(verdicts)
                .anyMatch(verdict -> verdict.coverage().of("tasks run by another worker of their node") > 10);
    }

    private static Workload tasksOf(int words) {
        return Workload.sized(TasksTest.Paced.class, "steps=" + TASKS, "lag=" + TASKS, "work=6000", "words=" + words);
    }

    private static Script calm(Workload workload, int machines) {
        return new Script(workload, Conditions.calm(machines, machines, new Tuning(Timeline.MS, 8, 1 << 20, false)));
    }
}
