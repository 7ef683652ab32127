package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.examples.common.Sizes;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A replay differs while an object is in a long call, so that its host is asked to answer for it. */
public class BystanderTest {
    private static final Patch SKEWED_VALUES = Patch.argument("idem/engine/calls/Words", "setLong", 2, "skewedMark");

    /** Where the only trace of the first execution is. */
    public enum Trace {
        IN_ITS_INBOX,
        IN_ITS_MAIL,
        IN_A_VALUE_PASSED_ON,
        IN_ANOTHER_SHARD
    }

    @ParameterizedTest
    @EnumSource
    void nothingOfTheReplayIsSaved(Trace trace) throws Exception {
        assertThat(PatchedIdem.<String>run(List.of(SKEWED_VALUES), BystanderTest.class, "replay", trace.ordinal()))
                .startsWith("FAILED [] ")
                .contains("not deterministic");
    }

    @ParameterizedTest
    @EnumSource
    void oneThatAgreesFinishes(Trace trace) {
        assertThat(replay(trace.ordinal())).startsWith("FINISHED [own-late]");
    }

    public static String replay(int trace) {
        var script = new Script(Workload.sized(Onlooker.class, "trace=" + trace), 7, 3).withoutCheckpoints();
        script.runUntil(() -> script.state().execution().hasBegun());
        // The source tells of its number after about 150 ms, and must be killed before it publishes, at about 1.5 s.
        pass(script, trace == Trace.IN_ITS_MAIL.ordinal() ? 100 * MS : 300 * MS);
        Machine slow = script.machineOf("slow");
        assertThat(List.of(slow, script.machineOf("source"), script.machineOf("other")))
                .doesNotHaveDuplicates();
        script.cluster.midSlice = node -> {
            if (node.machine == slow && isInsideAnObject()) {
                script.cluster.midSlice = null;
                pass(script, SECOND);
                script.cluster.crash(script.machineOf("source"));
                Hooks.skew = 1;
                pass(script, 15 * SECOND);
                script.cluster.lost = _ -> false;
            }
        };
        var _ = script.finish();
        RunState last = script.state();
        assertThat(last.recoveries()).isPositive();
        return last.phase() + " "
                + last.results().stream().map(SavedResult::name).toList() + " " + last.error();
    }

    private static void pass(Script script, long ns) {
        Timeline timeline = script.cluster.timeline;
        for (long untilNs = timeline.nowNs() + ns; timeline.nowNs() < untilNs; ) {
            timeline.step();
        }
    }

    private static boolean isInsideAnObject() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("isSliceOver")));
    }

    /** A source tells somebody of its number, and long afterwards publishes it. */
    public static final class Onlooker implements Program {
        public interface Reader {
            void read(Future<Long> number);
        }

        @Override
        public void wire(Wiring wiring) {
            Trace trace = Trace.values()[new Sizes(wiring.input(), "trace").get("trace", 0, 0)];
            Reader slow = wiring.create("slow", Reader.class, number -> {
                var _ = number.get() + spin(2_000_000);
            });
            Reader other =
                    wiring.create("other", Reader.class, trace == Trace.IN_A_VALUE_PASSED_ON ? slow::read : _ -> {});
            Reader told = trace == Trace.IN_ITS_INBOX || trace == Trace.IN_ITS_MAIL ? slow : other;
            Publisher own = wiring.publisher("own-late");
            wiring.create("source", Floods.Source.class, () -> {
                        var _ = spin(200_000);
                        Future<Long> number = Idem.task(seed -> seed + Hooks.MARK - 1, 1L);
                        if (trace == Trace.IN_A_VALUE_PASSED_ON) {
                            told.read(number);
                        } else if (number.get() == Hooks.MARK) {
                            told.read(Future.of(1L));
                        }
                        own.publish("own-late", number.get() + " " + spin(2_000_000));
                    })
                    .start();
            if (trace == Trace.IN_ITS_MAIL || trace == Trace.IN_ANOTHER_SHARD) {
                slow.read(Future.of(0L));
            }
        }

        private static long spin(int turns) {
            long value = 1;
            for (long turn = 0; turn < turns; turn++) {
                for (int i = 0; i < 2; i++) {
                    value = 31 * value + i;
                }
            }
            return value;
        }
    }
}
