package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.frames.ContinuationContext;
import idem.engine.frames.ProgramThread;
import idem.engine.host.HostSettings;
import idem.engine.shard.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A machine's failure is never the program's, and nothing that a slice leaves on a worker reaches the next. */
class MishapsTest {
    private static final Subject DESKS = Workload.sized(Desks.class).subject();
    private static final Conditions LONG_SLICES = new Conditions(
            4, 3, new HostSettings(1, 1 << 30, new Tuning(40 * MS, 16, 1 << 20, false)), MS, MS, MS, MS, SECOND, 0, 0);

    @Test
    void aShardThatIsMovedInTheMiddleOfASliceThrowsNothingIntoTheProgram() {
        List<Verdict> verdicts = onOneWorker(DESKS, 30, Mishaps::stallAWorker);
        assertThat(verdicts).flatMap(Verdict::violations).isEmpty();
        assertThat(count(verdicts, "mishap: stalled worker")).isGreaterThan(30);
    }

    @Test
    void theEndOfTheHeapOrTheStackFailsARunButChangesNoResultOfItOrOfTheNext() {
        List<Verdict> verdicts = onOneWorker(DESKS, 30, Mishaps::throwAnError);
        assertThat(verdicts)
                .flatMap(Verdict::violations)
                .allMatch(violation -> violation.detail().contains("a node ran out of"));
        assertThat(count(verdicts, "runs finished")).isZero();
    }

    @Test
    void slowWiresAndStalledWorkersChangeNothingInRandomPrograms() {
        for (long tangle = 1; tangle <= 3; tangle++) {
            List<Verdict> verdicts =
                    onOneWorker(Workload.tangleWithTasks(tangle).subject(), 8, mishaps -> {
                        mishaps.slowWires();
                        mishaps.stallAWorker();
                    });
            assertThat(verdicts).flatMap(Verdict::violations).isEmpty();
        }
    }

    /** At the end of the stack, the {@code finally} block that would have undone the pin can overflow too. */
    @Test
    void aPinThatAnEarlierRunLeftIsForgotten() {
        assertPassesAfter(ContinuationContext::pin);
    }

    /** The heap can end while frames are being saved. */
    @Test
    void framesThatAnEarlierRunLeftAreForgotten() {
        assertPassesAfter(context -> {
            context.suspend();
            context.beginFrame("Dead;method$resumed;Dead.java", 0);
            context.saveWord(7);
        });
    }

    private static void assertPassesAfter(Consumer<ContinuationContext> damage) {
        Verdict verdict = onOwnThread(() -> {
            var simulation = new Simulation(DESKS, LONG_SLICES, 1);
            damage.accept(ContinuationContext.current());
            return simulation.finish();
        });
        assertThat(verdict.violations()).isEmpty();
    }

    /** Runs schedules one after another on one thread, as runs share a node's worker, and strikes each a few times. */
    private static List<Verdict> onOneWorker(Subject subject, int schedules, Consumer<Mishaps> strike) {
        return onOwnThread(() -> {
            List<Verdict> verdicts = new ArrayList<>();
            for (int seed = 1; seed <= schedules; seed++) {
                Conditions conditions = seed % 2 == 0 ? LONG_SLICES : LONG_SLICES.withEagerInterims();
                var simulation = new Simulation(subject, conditions, seed);
                var dice = new Dice(seed);
                var mishaps = new Mishaps(simulation.cluster, dice);
                for (int time = 0; time < 5; time++) {
                    simulation.cluster.timeline.after(time * SECOND + dice.upTo(SECOND), () -> strike.accept(mishaps));
                }
                verdicts.add(simulation.finish());
            }
            return verdicts;
        });
    }

    private static long count(List<Verdict> verdicts, String event) {
        return verdicts.stream()
                .mapToLong(verdict -> verdict.coverage().of(event))
                .sum();
    }

    private static <T> T onOwnThread(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, task -> new ProgramThread(task, "schedule").start())
                .join();
    }
}
