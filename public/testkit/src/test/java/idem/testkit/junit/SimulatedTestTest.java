package idem.testkit.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.Input;
import idem.api.Program;
import idem.api.Wiring;
import idem.examples.fanout.Fanout;
import idem.examples.racy.Racy;
import idem.verifier.MemoryInput;
import idem.verifier.refusal.RefusedException;
import java.lang.management.ManagementFactory;
import java.util.Map;
import javax.management.JMException;
import javax.management.ObjectName;

class SimulatedTestTest {
    @SimulatedTest(schedules = 10)
    void aProgramIsTestedInTwoLines(Simulator simulator) {
        Answer answer = simulator.run(Fanout.class, sizes("holders,8\nforwarders,2"));
        assertThat(answer.text("held.txt")).isEqualTo("8 hold the future\n");
        assertThatThrownBy(() -> answer.text("other.txt")).hasMessageContaining("[fanout.csv, filled.txt, held.txt]");
    }

    @SimulatedTest(schedules = 1)
    void aRacyProgramIsRefused(Simulator simulator) {
        assertThatThrownBy(() -> simulator.run(Racy.class, MemoryInput.EMPTY)).isInstanceOf(RefusedException.class);
    }

    @SimulatedTest(schedules = 2)
    void aHaltFailsTheTestUnlessItIsExpected(Simulator simulator) {
        assertThatThrownBy(() -> simulator.run(Halting.class, MemoryInput.EMPTY))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("quitter halted in start");
        assertThat(simulator
                        .runToAnyEnd(Halting.class, MemoryInput.EMPTY)
                        .outcome()
                        .failures())
                .hasSize(1);
    }

    /** The JVM lists each method's number, its tier, which is 4 for C2, and its state, which is 0 while it is in use. */
    @SimulatedTest(schedules = 10)
    void nothingThatC2HasCompiledTakesPart(Simulator simulator) throws JMException {
        var _ = simulator.run(Fanout.class, sizes("holders,8\nforwarders,2"));
        Object compiled = ManagementFactory.getPlatformMBeanServer()
                .invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "compilerCodelist", null, null);
        assertThat(compiled.toString()
                        .lines()
                        .map(line -> line.split(" ", -1))
                        .filter(row -> row[2].equals("0"))
                        .map(row -> row[1])
                        .distinct())
                .contains("1")
                .doesNotContain("4");
    }

    private static Input sizes(String rows) {
        return MemoryInput.ofText(Map.of("settings.csv", "key,value\n" + rows));
    }

    public static final class Halting implements Program {
        public interface Quitter {
            void start();
        }

        @Override
        public void wire(Wiring wiring) {
            Quitter quitter = () -> {
                throw new IllegalStateException("no");
            };
            wiring.create("quitter", Quitter.class, quitter).start();
        }
    }
}
