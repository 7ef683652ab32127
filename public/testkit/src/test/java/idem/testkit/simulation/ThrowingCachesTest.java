package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.shard.Tuning;
import idem.engine.skipping.Taping;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run goes on without the caches, the tapes or the loans that throw. */
@Execution(ExecutionMode.CONCURRENT)
public class ThrowingCachesTest {
    private static final Conditions CALM = Conditions.calm(3, 3, Script.TUNING);

    @ParameterizedTest
    @ValueSource(ints = {1, Plants.FOR_EVER})
    void aRunThatRemembers(int times) throws Exception {
        assertSound(
                "remember",
                times,
                "engine/tasks/Recall.holds",
                "engine/tasks/Recall.computed",
                "engine/tasks/Recall.endTurn",
                "engine/reuse/TaskCache.tick",
                "engine/reuse/TaskCache.flush",
                "engine/skipping/TapeRecorder.add");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, Plants.FOR_EVER})
    void aRunThatReuses(int times) throws Exception {
        assertSound(
                "reuse",
                times,
                "engine/tasks/Recall.take",
                "engine/reuse/TaskCache.find",
                "engine/reuse/TaskCache.receive",
                "engine/reuse/TaskCache.tick");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, Plants.FOR_EVER})
    void aRunThatLends(int times) throws Exception {
        assertSound(
                "lend",
                times,
                "engine/host/Lender.search",
                "engine/host/Lender.lend",
                "engine/host/Lender.lendFrom",
                "engine/host/Borrower.borrow",
                "engine/tasks/TaskQueue.takeBack");
    }

    public static String remember(String place, int times) {
        Plants.arm(place, times);
        var caches = new Caches(1).skipping(Taping.POOLED_BYTES);
        List<Violation> violations = Simulation.run(desks("a"), CALM, 1, caches).violations();
        // What it has left must not mislead a later run.
        return violations.isEmpty()
                ? Simulation.run(desks("b"), CALM, 1, caches.next())
                        .violations()
                        .toString()
                : violations.toString();
    }

    public static String reuse(String place, int times) {
        var caches = new Caches(1);
        assertThat(Simulation.run(desks("a"), CALM, 1, caches).violations()).isEmpty();
        Plants.arm(place, times);
        return Simulation.run(desks("b"), Conditions.calm(3, 6, Script.TUNING), 2, caches.next())
                .violations()
                .toString();
    }

    public static String lend(String place, int times) {
        Plants.arm(place, times);
        Workload tasks = Workload.sized(TasksTest.Paced.class, "steps=120", "lag=120", "work=6000", "words=1");
        return Simulation.run(tasks.subject(), Conditions.calm(5, 5, new Tuning(Timeline.MS, 8, 1 << 20, false)), 1)
                .violations()
                .toString();
    }

    private static Subject desks(String firstTerm) {
        return new Subject(() -> Verifier.check(
                ProgramSource.ofClass(ReuseTest.Desks.class),
                MemoryInput.ofText(Map.of("terms", firstTerm + ".".repeat(119), "rates", "5"))));
    }

    private static void assertSound(String trial, int times, String... places) throws Exception {
        assertThat(Plants.tryEach(ThrowingCachesTest.class, trial, times, List.of(places)))
                .allSatisfy((_, violations) -> assertThat(violations).isEqualTo("[]"));
    }
}
