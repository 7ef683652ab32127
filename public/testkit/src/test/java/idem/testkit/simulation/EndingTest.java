package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.host.HostSettings;
import idem.engine.wire.PacketKind;
import idem.examples.common.Sizes;
import idem.examples.stencil.Stencil;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Finding that a run is over may take three epochs in a row, and any change of owners begins that count again. */
class EndingTest {
    @Test
    void shardsThatHaveNothingLeftToDoStayWhereTheyAre() {
        var settings = new HostSettings(1, 1 << 30, Script.TUNING);
        // With such slow disks the placer gets a turn between two epochs, and it would gather this run.
        var script = new Script(
                Workload.sized(Stencil.class, "width=5", "height=4", "steps=20", "report_every=20"),
                new Conditions(20, 20, settings, MS / 500, MS / 50, 20 * MS, 700 * MS, SECOND, 0, 0));
        script.runUntilSaved(1);
        int[] owners = script.state().execution().nodes();

        script.runUntil(() -> script.state().execution().ended());

        assertThat(script.state().execution().nodes()).isEqualTo(owners);
        assertThat(script.finish().violations()).isEmpty();
    }

    @Test
    void aRunThatHasSavedItsLastResultEndsThoughEachCommitIsFollowedByALoss() {
        var script =
                new Script(Workload.sized(Stencil.class, "width=3", "height=3", "steps=20", "report_every=20"), 7, 4);
        script.runUntilSaved(1);

        assertEndsThoughEachCommitIsFollowedByALoss(script);
    }

    static List<Workload> examples() {
        return Workload.examples();
    }

    /** The first loss comes while the checkpoints that would confirm the end are under way. */
    @ParameterizedTest
    @MethodSource("examples")
    void soDoesOneThatAlreadySeemedOver(Workload workload) {
        var calm = new Script(workload, 7, 4);
        calm.runUntil(() -> calm.state().execution().ended());
        var script = new Script(workload, 7, 4);
        script.runUntil(() -> script.state().committedEpoch() >= calm.state().committedEpoch() - 1);

        assertEndsThoughEachCommitIsFollowedByALoss(script);
    }

    @Test
    void soDoesOneThatIsDeadlocked() {
        var script = new Script(Workload.sized(Deadlocked.class), 7, 2);
        script.runUntilSaved(1);
        assertThat(script.shardOf("waiter")).isNotEqualTo(script.shardOf("knot"));

        assertEndsThoughEachCommitIsFollowedByALoss(script);
    }

    @ParameterizedTest
    @EnumSource
    void orOneWhoseFutureIsNeverFilledForAnotherReason(Unanswered.Reason reason) {
        var script = new Script(Workload.sized(Unanswered.class, "reason=" + reason.ordinal()), 7, 3);
        script.runUntilSaved(1);
        assertThat(script.shardOf("waiter")).isNotEqualTo(script.shardOf("caller"));

        assertEndsThoughEachCommitIsFollowedByALoss(script);
    }

    @Test
    void aRunDoesNotEndWhileAValueIsOnItsWay() {
        var script = new Script(Workload.sized(Unanswered.class, "answers=1"), 7, 3);
        script.cluster.lost = packet -> PacketKind.of(packet) == PacketKind.VALUES;
        script.runUntil(() -> script.state().execution().hasBegun());
        script.restart(script.machineOf("callee"));
        assertThat(List.of("waiter", "callee", "caller")).map(script::machineOf).doesNotHaveDuplicates();

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().recoveries()).isPositive();
        assertThat(script.state().results()).hasSize(2);
    }

    /** One object waits for the future of another's call to a third. */
    public static final class Unanswered implements Program {
        enum Reason {
            CALLEE_HALTS,
            CALLEE_HAD_HALTED,
            FORWARDED
        }

        public interface Callee {
            void halt(long[] block);

            Future<Long> forward();

            Future<Long> number();
        }

        @Override
        public void wire(Wiring wiring) {
            var sizes = new Sizes(wiring.input(), "reason", "answers");
            Reason reason = Reason.values()[sizes.get("reason", 0, 0)];
            int halts = reason == Reason.CALLEE_HAD_HALTED ? 20 : 1 - sizes.get("answers", 0, 0);
            Publisher results = wiring.publisher("waiting", "number");
            Deadlocked.Waiter waiter = wiring.create("waiter", Deadlocked.Waiter.class, number -> {
                results.publish("waiting", "");
                results.publish("number", "" + number.get());
            });
            Callee callee = wiring.create("callee", Callee.class, new Frail());
            wiring.create("caller", Floods.Source.class, () -> {
                        for (int i = 0; i < halts && reason != Reason.FORWARDED; i++) {
                            callee.halt(new long[500]);
                        }
                        waiter.await(reason == Reason.FORWARDED ? callee.forward() : callee.number());
                    })
                    .start();
        }

        private record Frail() implements Callee {
            @Override
            public void halt(long[] block) {
                throw new IllegalStateException("halted");
            }

            @Override
            public Future<Long> forward() {
                Idem.self(Callee.class).halt(new long[0]);
                return Idem.self(Callee.class).number();
            }

            @Override
            public Future<Long> number() {
                return Future.of(1L);
            }
        }
    }

    /** One object waits for itself, and another for a future of the first one's. */
    public static final class Deadlocked implements Program {
        public interface Waiter {
            void await(Future<Long> number);
        }

        public interface Knot {
            void tie();

            Future<Long> number();
        }

        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("waiting");
            Waiter waiter = wiring.create("waiter", Waiter.class, number -> {
                results.publish("waiting", "");
                var _ = number.get();
            });
            wiring.create("knot", Knot.class, new Tied(waiter)).tie();
        }

        private record Tied(Waiter waiter) implements Knot {
            @Override
            public void tie() {
                Future<Long> number = Idem.self(Knot.class).number();
                waiter.await(number);
                var _ = number.get();
            }

            @Override
            public Future<Long> number() {
                return Future.of(1L);
            }
        }
    }

    private static void assertEndsThoughEachCommitIsFollowedByALoss(Script script) {
        for (int loss = 0; loss < 20 && !script.state().execution().ended(); loss++) {
            int recoveries = script.state().recoveries();
            script.restart(script.cluster.nodes.get(script.state().ownerOf(0)).machine);
            var _ = script.reaches(() -> script.state().recoveries() > recoveries);
            long epoch = script.state().committedEpoch();
            var _ = script.reaches(() -> script.state().committedEpoch() > epoch);
        }

        boolean ended = script.state().execution().ended();
        assertThat(script.finish().violations()).isEmpty();
        assertThat(ended).as("the run has ended").isTrue();
    }
}
