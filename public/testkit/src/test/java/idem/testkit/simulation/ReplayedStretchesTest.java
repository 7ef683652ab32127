package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A false alarm would fail a right run. The property {@code idem.trials} says how many schedules each program gets. */
@Execution(ExecutionMode.CONCURRENT)
class ReplayedStretchesTest {
    private static final int TRIALS = Integer.getInteger("idem.trials", 2);

    static Stream<Workload> workloads() {
        Stream<Workload> random = LongStream.rangeClosed(1, 4L * TRIALS)
                .boxed()
                .flatMap(
                        seed -> Stream.of(Workload.tangle(seed), Workload.tangleWithTasks(seed), Workload.braid(seed)));
        return Stream.of(
                        Workload.examples().stream(),
                        Stream.of(Workload.laggingCatLoss(), Workload.strangers()),
                        random)
                .flatMap(some -> some);
    }

    @ParameterizedTest
    @MethodSource("workloads")
    void underFaultsNoStretchOfARightRunComesOutOtherwise(Workload workload) {
        Subject subject = workload.subject();

        Campaign campaign = Campaign.run(
                seed -> Simulation.runAndReplay(subject, Conditions.draw(new Dice(seed)), seed),
                workload.toString().hashCode() & 0xFFFF,
                TRIALS,
                1);

        Map<String, Long> counts = new TreeMap<>(campaign.coverage().counts());
        counts.keySet().removeIf(name -> !name.startsWith("stretches"));
        System.out.println(workload + ": " + counts);
        assertThat(campaign.failures()).flatMap(Verdict::violations).isEmpty();
        assertThat(counts).containsKey("stretches replayed");
        assertThat(counts.keySet()).noneMatch(name -> name.contains("Exception"));
    }
}
