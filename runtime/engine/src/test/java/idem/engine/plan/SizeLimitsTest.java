package idem.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import idem.api.Program;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusalCode;
import idem.verifier.refusal.RefusedException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever the check accepts, the engine must be able to load. These programs are too long for the corpus. */
class SizeLimitsTest {
    private static final String PROGRAM = """
            import idem.api.*;
            public class Big implements Program {
                interface Wide { %s }
                static class Idle implements Wide { %s }
                static Future<Long> future;
                static long sum() { long sum = 0; %s return sum; }
                %s
                public void wire(Wiring wiring) { %s }
            }
            """;
    private static final String WAIT = "sum += future.get();";
    private static final String SUMS = "wiring.create(\"a\", Runnable.class, () -> sum());";
    private static final String SERVES = "wiring.create(\"a\", Wide.class, new Idle());";

    /** Primitives between other parameters take the most code to read. */
    private static final String REQUEST = "public void m#(long a, String b, long c, String d, long e)";

    @TempDir
    Path folder;

    @Test
    void aMethodThatWaitsTooOftenIsRefusedByTheCheck() {
        assertTooLarge("", "", WAIT.repeat(1_800), "", SUMS);
    }

    @Test
    void soIsOneThatTheRewritesAloneMakeTooLong() {
        assertTooLarge("", "", WAIT.repeat(2_500), "", SUMS);
    }

    @Test
    void aClassThatWaitsTooOftenIsRefusedByTheCheck() {
        String methods = each(200, "static long m#() { long sum = 0; %s return sum; }".formatted(WAIT.repeat(120)));
        assertTooLarge("", "", each(200, "sum += m#();"), methods, SUMS);
    }

    @Test
    void anInterfaceWithTooManyRequestsIsRefusedByTheCheck() {
        assertTooLarge(each(251, REQUEST + ";"), each(251, REQUEST + "{}"), "", "", SERVES);
    }

    @Test
    void theLargestInterfaceThatIsAcceptedCanBeSubmitted() throws Exception {
        CheckedProgram program = check(each(250, REQUEST + ";"), each(250, REQUEST + "{}"), "", "", SERVES);
        assertThat(Submission.inShards(program, 1).shards()).isOne();
    }

    @Test
    void anInterfaceThatNoObjectHasMayBeLarger() throws Exception {
        String calls = "Wide plain = new Idle();" + each(1_500, "plain.m#(0, null, 0, null, 0);");
        CheckedProgram program = check(each(1_500, REQUEST + ";"), each(1_500, REQUEST + "{}"), "", "", calls + SUMS);
        assertThat(Submission.inShards(program, 1).shards()).isOne();
    }

    private void assertTooLarge(Object... parts) {
        assertThatExceptionOfType(RefusedException.class)
                .isThrownBy(() -> check(parts))
                .satisfies(refused ->
                        assertThat(refused.refusals()).map(Refusal::code).containsExactly(RefusalCode.TOO_LARGE));
    }

    private CheckedProgram check(Object... parts) throws Exception {
        Path source = Files.writeString(folder.resolve("Big.java"), PROGRAM.formatted(parts));
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", source.toString()))
                .isZero();
        try (var loader = new URLClassLoader(new URL[] {folder.toUri().toURL()})) {
            Class<? extends Program> program = loader.loadClass("Big").asSubclass(Program.class);
            return Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY);
        }
    }

    private static String each(int count, String text) {
        return IntStream.range(0, count)
                .mapToObj(i -> text.replace("#", Integer.toString(i)))
                .collect(Collectors.joining());
    }
}
