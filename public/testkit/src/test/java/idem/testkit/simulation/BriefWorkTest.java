package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.RequestFailedException;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Only a clock as quick as a real one lets requests be served in long runs, and tiny tasks be run together. */
class BriefWorkTest {
    @ParameterizedTest
    @CsvSource({"20, false", "20, true", "400, true"})
    void aLongRunCanStopInEveryWayAtAnyPlace(long clockStepNs, boolean isLost) {
        var settings = new HostSettings(1, 1 << 18, Script.TUNING);
        var script = new Script(
                Workload.sized(Stumbles.class), new Conditions(4, 3, settings, clockStepNs, MS, MS, MS, SECOND, 0, 0));
        script.runUntilSaved(40);
        if (isLost) {
            script.restart(script.machineOf("walker"));
        }

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().results()).hasSize(1 + Stumbles.FATAL_STEP / Stumbles.STEPS_PER_RESULT);
    }

    /** A walker now and then waits, calls itself, publishes or reads tasks, of which some throw and one is long. Then it halts. */
    public static final class Stumbles implements Program {
        static final int FATAL_STEP = 199_777;
        static final int STEPS_PER_RESULT = 2_503;

        public interface Walker {
            void step(int number);

            void stumble(int number);
        }

        @Override
        public void wire(Wiring wiring) {
            var clock = wiring.create("clock", TasksTest.Paced.Clock.class, Future::of);
            Walker walker = wiring.create("walker", Walker.class, new Clumsy(clock, wiring.publisher("step-*")));
            wiring.create("source", Floods.Source.class, () -> {
                        for (int number = 0; number < FATAL_STEP + 100; number++) {
                            walker.step(number);
                        }
                    })
                    .start();
        }

        private static final class Clumsy implements Walker {
            private final TasksTest.Paced.Clock clock;
            private final Publisher results;
            private long trail;

            Clumsy(TasksTest.Paced.Clock clock, Publisher results) {
                this.clock = clock;
                this.results = results;
            }

            @Override
            public void step(int number) {
                stumble(number);
                if (number % 1_543 == 0) {
                    stumble(clock.tick(number).get());
                }
                if (number % 1_777 == 0) {
                    Idem.self(Walker.class).stumble(number);
                }
                if (number % 3_001 == 0) {
                    readTasks(number);
                }
                if (number % STEPS_PER_RESULT == 0) {
                    results.publish("step-" + number, Long.toString(trail));
                }
                if (number == FATAL_STEP) {
                    throw new IllegalStateException("fell at " + trail);
                }
            }

            @Override
            public void stumble(int number) {
                trail = 31 * trail + number;
            }

            private void readTasks(int first) {
                List<Future<Integer>> tasks = new ArrayList<>();
                for (int i = 0; i < 100; i++) {
                    tasks.add(Idem.task(Clumsy::work, first + i));
                }
                for (Future<Integer> task : first % 2 == 0 ? tasks : tasks.reversed()) {
                    try {
                        stumble(task.get());
                    } catch (RequestFailedException _) {
                        stumble(-1);
                    }
                }
            }

            private static Integer work(Integer number) {
                int sum = 1000 / (number % 37);
                for (int left = number % 701 == 0 ? 4_000_000 : 0; left > 0; left--) {
                    sum = 31 * sum + left;
                }
                return sum;
            }
        }
    }
}
