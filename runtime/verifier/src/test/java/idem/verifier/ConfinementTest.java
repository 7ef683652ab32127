package idem.verifier;

import static idem.verifier.Verdicts.accepted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import idem.api.Input;
import idem.api.InvalidInputException;
import idem.api.Program;
import idem.api.Wiring;
import idem.examples.hello.Hello;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfinementTest {
    private static String errorOf(Class<? extends Program> program) {
        return catchThrowableOfType(BadProgramException.class, () -> accepted(program))
                .getMessage();
    }

    public static final class Loops implements Program {
        @Override
        public void wire(Wiring wiring) {
            long turns = 0;
            while (true) {
                try {
                    while (true) {
                        turns++;
                    }
                } catch (Exception _) {
                    turns = 0;
                }
            }
        }
    }

    public static final class LoopsInAStream implements Program {
        private static final long COUNT =
                Stream.iterate(0, n -> n).filter(n -> n > 0).count();

        @Override
        public void wire(Wiring wiring) {
            wiring.publisher("count" + COUNT);
        }
    }

    @Test
    void endlessWiringIsReportedAndStopped() throws InterruptedException {
        assertStopped(Loops.class, "the wiring did not finish in 3 s at ConfinementTest.java:");
    }

    @Test
    void anEndlessInitializerIsStoppedEvenInsideTheJdk() throws InterruptedException {
        assertStopped(LoopsInAStream.class, "a static initializer did not finish in 3 s");
    }

    public static final class ValidatesForEver implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.validate(() -> {
                var _ = Stream.iterate(0, n -> n).filter(n -> n > 0).count();
            });
        }
    }

    @Test
    void soIsAnEndlessValidation() throws InterruptedException {
        assertStopped(ValidatesForEver.class, "the wiring did not finish in 3 s at ConfinementTest.java:");
    }

    public static final class RefusesWhileItValidates implements Program {
        @Override
        public void wire(Wiring wiring) {
            new ValidatesForEver().wire(wiring);
            throw new IllegalStateException("no");
        }
    }

    @Test
    void aWiringThatThrowsLeavesNoValidationRunning() throws InterruptedException {
        assertThat(errorOf(RefusesWhileItValidates.class)).contains("IllegalStateException: no");
        assertThreadsEnd();
    }

    private static void assertStopped(Class<? extends Program> program, String message) throws InterruptedException {
        accepted(Hello.class); // Loads the verifier, which must not count against the short limit.
        assertThatThrownBy(
                        () -> Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY, Duration.ofSeconds(3)))
                .isInstanceOf(BadProgramException.class)
                .hasMessageStartingWith(message);
        assertThreadsEnd();
    }

    private static void assertThreadsEnd() throws InterruptedException {
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getName().matches("idem-(check|validation)")) {
                assertThat(thread.join(Duration.ofSeconds(30))).isTrue();
            }
        }
    }

    public static final class Recurses implements Program {
        @Override
        public void wire(Wiring wiring) {
            wire(wiring);
        }
    }

    @Test
    void endlessRecursionIsReported() {
        assertThat(errorOf(Recurses.class)).startsWith("the wiring overflowed the stack at ConfinementTest.java:");
    }

    public static final class Gorges implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.publisher("size" + new long[Integer.MAX_VALUE].length);
        }
    }

    @Test
    void theEndOfMemoryIsReported() {
        assertThat(errorOf(Gorges.class)).startsWith("the wiring ran out of memory at ConfinementTest.java:");
    }

    public static final class Throws implements Program {
        @Override
        public void wire(Wiring wiring) {
            throw new IllegalStateException("first line\nsecond line");
        }
    }

    @Test
    void anExceptionBecomesOneLineWithItsPlace() {
        assertThat(errorOf(Throws.class))
                .matches("the wiring threw java.lang.IllegalStateException: first line at ConfinementTest.java:\\d+");
    }

    public static final class Reads implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.input().bytes("../secret");
        }
    }

    @Test
    void aProgramCannotReadOutsideItsInput(@TempDir Path folder) throws IOException {
        Files.writeString(folder.resolve("secret"), "");
        Input input = new FolderInput(Files.createDirectory(folder.resolve("input")));
        assertThatThrownBy(() -> Verifier.check(ProgramSource.ofClass(Reads.class), input))
                .isInstanceOf(InvalidInputException.class)
                .hasMessage("../secret: no such file in the input");
    }
}
