package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.cluster.transport.ClusterConfig;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Subject;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;

/** A client that alters a program after the check. */
class UncheckedProgramTest {
    @Test
    void theNodesRefuseAProgramThatReadsTheClock() {
        var simulation = new ClusterSimulation(
                new Subject(UncheckedProgramTest::forge), Conditions.standard(3), ClusterConfig.USUAL_DIRECT_UP_TO, 1);
        assertThat(simulation.start()).isTrue();

        simulation.holdsWithin(seconds(30), () -> false);

        assertThat(simulation.world.history.run().stream().flatMap(run -> run.results().stream()))
                .as("results of a program that reads the clock")
                .isEmpty();
    }

    /** Has the code that the nodes get call {@link System} in place of {@link Stopped}. */
    private static CheckedProgram forge() {
        CheckedProgram checked = Verifier.check(ProgramSource.ofClass(Now.class), MemoryInput.EMPTY);
        SortedMap<String, byte[]> forged = new TreeMap<>(checked.suspendable());
        var writer = new ClassWriter(0);
        var remapper = new SimpleRemapper(
                Opcodes.ASM9, Type.getInternalName(Stopped.class), Type.getInternalName(System.class));
        new ClassReader(forged.get(Teller.class.getName())).accept(new ClassRemapper(writer, remapper), 0);
        forged.put(Teller.class.getName(), writer.toByteArray());
        return new CheckedProgram(
                checked.classes(),
                forged,
                checked.loader(),
                checked.statics(),
                checked.objects(),
                checked.requests(),
                checked.input(),
                checked.warnings(),
                checked.originals(),
                checked.wiringInput());
    }

    public static final class Now implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.create("clock", Clock.class, new Teller(wiring.publisher("now")))
                    .tell();
        }
    }

    public interface Clock {
        void tell();
    }

    record Teller(Publisher results) implements Clock {
        @Override
        public void tell() {
            results.publish("now", Long.toString(Stopped.nanoTime()));
        }
    }

    static final class Stopped {
        static long nanoTime() {
            return 0;
        }
    }
}
