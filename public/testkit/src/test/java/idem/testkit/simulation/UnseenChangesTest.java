package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Wiring;
import idem.api.data.Deferred;
import idem.api.data.Pipeline;
import idem.bugs.OpenBug;
import idem.reference.Rehearsal;
import org.junit.jupiter.api.Test;

/** Changes to something shared that the collections don't notice. */
class UnseenChangesTest {
    /** One function sets a flag for the next. It is set for one element, and is clear whenever the captures are compared. */
    public static final class SetsARareFlag implements Program {
        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            boolean[] flag = {false};
            Deferred<Long> flagged = data.range(0, 64_000)
                    .map(number -> flag[0] = number == 10)
                    .filter(_ -> flag[0])
                    .count();
            data.publish(results -> results.publish("value", "" + flagged.get()), "value");
        }
    }

    @Test
    @OpenBug(name = "collections-miss-some-changes", symptom = "what a plain loop gives")
    void aFlagThatOneFunctionSetsForAnotherIsSeenOrFailsTheRun() {
        assertRightOrFailed(Rehearsal.of(SetsARareFlag.class), "1");
    }

    /** A loop adds the one array to itself three times. Here each task has one element, and only {@code addAll} adds. */
    public static final class AddsToASharedArrayInAddAll implements Program {
        static void add(long[][] total, long[] cell) {
            if (total[0] == null) {
                total[0] = cell;
            } else {
                total[0][0] += cell[0];
            }
        }

        @Override
        public void wire(Wiring wiring) {
            Pipeline data = Pipeline.of(wiring).withWorkers(2);
            long[] one = {1};
            Deferred<long[][]> total = data.range(0, 4)
                    .map(_ -> one)
                    .collect(() -> new long[1][], AddsToASharedArrayInAddAll::add, (all, more) -> add(all, more[0]));
            data.publish(results -> results.publish("value", "" + total.get()[0][0]), "value");
        }
    }

    @Test
    @OpenBug(name = "collections-miss-some-changes", symptom = "what a plain loop gives")
    void soIsAnAddAllThatChangesWhatElementsShared() {
        assertRightOrFailed(Rehearsal.of(AddsToASharedArrayInAddAll.class), "8");
    }

    private static void assertRightOrFailed(Rehearsal run, String expected) {
        if (run.results().isEmpty()) {
            assertThat(run.outcome().report().toString()).contains("was changed");
        } else {
            assertThat(run.text("value")).as("what a plain loop gives").isEqualTo(expected);
        }
    }
}
