package idem.engine.frames;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import idem.verifier.JvmSettings;
import idem.verifier.OptimizingCompiler;
import idem.verifier.vectorizer.x86.Width;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares loops in vectors of each width with the interpreter. For more of them, run {@code scripts/fuzz-loops}. */
class VectorizedLoopsTest {
    private static final String WIDEST = "-XX:+TieredCompilation";
    private static final String AVX2 = "-XX:UseAVX=2";

    @BeforeAll
    static void needsVectors() {
        assumeTrue(Width.HERE.isPresent(), "this machine runs no kernels");
    }

    @ParameterizedTest
    @ValueSource(strings = {WIDEST, AVX2})
    void randomLoopsGiveTheInterpretersBits(String width) throws Exception {
        assertThat(Integer.parseInt(run(width, LoopFuzzer.class, "6000", "600")))
                .as("loops that ran in vectors")
                .isGreaterThan(280);
    }

    @ParameterizedTest
    @ValueSource(strings = {WIDEST, AVX2})
    void soDoTheHardCases(String width) throws Exception {
        assertThat(run(width, HardLoops.class)).isEqualTo("done");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-XX:MaxVectorSize=16", OptimizingCompiler.OPTION_WITHOUT})
    void otherJvmsRunTheLoopsAsTheyAre(String machine) throws Exception {
        assertThat(run(machine, LoopFuzzer.class, "0", "30")).isEqualTo("0");
    }

    private static String run(String machine, Class<?> main, String... arguments)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JvmSettings.OPTIONS);
        command.addAll(LoopFuzzer.OPTIONS);
        command.addAll(List.of(
                "-Xmx512m", "-Xlog:disable", machine, "-cp", System.getProperty("java.class.path"), main.getName()));
        command.addAll(List.of(arguments));
        Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = jvm.inputReader().readAllAsString().strip();
        assertThat(jvm.waitFor()).as(output).isZero();
        return output;
    }
}
