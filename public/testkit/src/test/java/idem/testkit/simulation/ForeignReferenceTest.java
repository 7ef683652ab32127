package idem.testkit.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.Future;
import idem.api.Program;
import idem.api.Wiring;
import idem.engine.shard.Tuning;
import idem.reference.Reference;
import idem.reference.RunAbortedException;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import idem.verifier.program.CheckedProgram;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** No accepted program is known to reach another object's reference, so these tests tamper with one after its check. */
class ForeignReferenceTest {
    private static final String COMPLAINT = "an object called log through a reference that it was never given";

    public static final class TwoLoggers implements Program {
        public interface Log {
            void note();
        }

        public interface Logger {
            Future<Boolean> work(Future<Boolean> after);
        }

        private record Noting(Log log) implements Logger {
            @Override
            public Future<Boolean> work(Future<Boolean> after) {
                boolean go = after.get();
                ((Log) Tight.pass(log)).note();
                return Future.of(go);
            }
        }

        @Override
        public void wire(Wiring wiring) {
            Logger first = wiring.create("first", Logger.class, new Noting(wiring.create("log", Log.class, () -> {})));
            Logger second =
                    wiring.create("second", Logger.class, new Noting(wiring.create("other", Log.class, () -> {})));
            var _ = second.work(first.work(Future.of(true)));
        }
    }

    public static final class Tight {
        private Tight() {}

        public static Object pass(Object reference) {
            return reference;
        }
    }

    /** Stands in for {@link Tight}, and hands the first caller's reference to all. */
    public static final class Leaky {
        private static Object first;

        private Leaky() {}

        public static Object pass(Object reference) {
            first = Objects.requireNonNullElse(first, reference);
            return first;
        }
    }

    @Test
    void theReferenceAbandonsTheRun() {
        CheckedProgram program = check();
        Object first = program.objects().get(1).state();
        Object second = program.objects().get(3).state();
        for (var slot : Layout.of(first.getClass()).references()) {
            RawFields.putReference(second, slot.offset(), RawFields.getReference(first, slot.offset()));
        }
        assertThatThrownBy(() -> Reference.run(program, (_, _) -> {}))
                .isInstanceOf(RunAbortedException.class)
                .hasMessageContainingAll("in second", COMPLAINT);
    }

    @Test
    void theEngineFailsTheRun() {
        byte[] leaky = ProgramSource.ofClass(TwoLoggers.class).classFile(Leaky.class.getName());
        byte[] renamed = new String(leaky, ISO_8859_1).replace("Leaky", "Tight").getBytes(ISO_8859_1);
        // The reference runs the classes that the check has already loaded, so only the engine meets the change.
        var subject = new Subject(() -> {
            CheckedProgram program = check();
            program.suspendable().put(Tight.class.getName(), renamed);
            return program;
        });
        var simulation = new Simulation(subject, Conditions.calm(1, 1, new Tuning(0, 256, 1 << 20, false)), 1);
        var _ = simulation.finish();
        assertThat(simulation.cluster.log.state().error()).contains("while running second", COMPLAINT);
    }

    private static CheckedProgram check() {
        return Verifier.check(ProgramSource.ofClass(TwoLoggers.class), MemoryInput.EMPTY);
    }
}
