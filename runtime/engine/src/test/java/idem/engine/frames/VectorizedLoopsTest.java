package idem.engine.frames;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import idem.verifier.JvmSettings;
import idem.verifier.OptimizingCompiler;
import idem.verifier.vectorizer.x86.Width;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares loops in vectors of each width with the interpreter. For more of them, run {@code scripts/fuzz-loops}. */
class VectorizedLoopsTest {
    private static final String WIDEST = "-XX:+TieredCompilation";
    private static final String AVX2 = "-XX:UseAVX=2";
    private static final String NO_VECTORS = "-XX:MaxVectorSize=16";

    /** Whichever processor this is, one of these is not what it would choose. */
    private static final String WITH_SUBNORMALS = " -Didem.kernels.subnormals=true";

    private static final String WITHOUT_SUBNORMALS = " -Didem.kernels.subnormals=false";

    @BeforeAll
    static void needsVectors() {
        assumeTrue(Width.HERE.isPresent(), "this machine runs no kernels");
    }

    @ParameterizedTest
    @ValueSource(strings = {WIDEST + WITHOUT_SUBNORMALS, AVX2 + WITH_SUBNORMALS})
    void randomLoopsGiveTheInterpretersBits(String width) throws Exception {
        assertThat(Integer.parseInt(run(width, LoopFuzzer.class, "6000", "600")))
                .as("loops that ran in vectors")
                .isGreaterThan(340);
    }

    @ParameterizedTest
    @ValueSource(strings = {WIDEST, AVX2})
    void soDoThoseThatGuardWhatTheyUse(String width) throws Exception {
        assertThat(Integer.parseInt(run(width, LoopFuzzer.class, "" + RandomLoops.FIRST_SEED_WITH_GUARDS, "200")))
                .as("loops that ran in vectors")
                .isGreaterThan(80);
    }

    @ParameterizedTest
    @ValueSource(strings = {WIDEST, AVX2})
    void soDoThoseWhoseStoresOverlap(String width) throws Exception {
        assertThat(Integer.parseInt(run(width, LoopFuzzer.class, "" + RandomLoops.FIRST_SEED_WITH_STORES, "200")))
                .as("loops that ran in vectors")
                .isGreaterThan(80);
    }

    @ParameterizedTest
    @ValueSource(strings = {WIDEST, AVX2})
    void soDoThoseOverListsAndObjects(String width) throws Exception {
        assertThat(Integer.parseInt(run(width, LoopFuzzer.class, "" + RandomLoops.FIRST_SEED_WITH_OBJECTS, "100")))
                .as("loops that ran in vectors")
                .isGreaterThan(40);
    }

    @ParameterizedTest
    @ValueSource(strings = {WIDEST, AVX2})
    void soDoShortOnesOverElementsOfOneSize(String width) throws Exception {
        assertThat(Integer.parseInt(run(width, LoopFuzzer.class, "" + RandomLoops.FIRST_SEED_OF_ELEMENTS, "200")))
                .as("loops that ran in vectors")
                .isGreaterThan(80);
    }

    /** The second run goes back and forth between kernels and scalar code, as a node does, and gives up the kernels that don't pay. */
    @ParameterizedTest
    @CsvSource({WIDEST + ", 40", AVX2 + " " + WastefulLoops.OPTIONS + ", 25"})
    void soDoThoseInWhichVectorsWasteWork(String machine, int floor) throws Exception {
        assertThat(Integer.parseInt(run(machine, LoopFuzzer.class, "" + RandomLoops.FIRST_SEED_WITH_WASTE, "100")))
                .as("loops that ran in vectors")
                .isGreaterThan(floor);
    }

    @ParameterizedTest
    @ValueSource(strings = {WIDEST, AVX2})
    void kernelsWasteLittleWork(String width) throws Exception {
        assertThat(run(width + " " + WastefulLoops.OPTIONS, WastefulLoops.class))
                .isEqualTo("done");
    }

    @Test
    void anObjectHasTheSameCopiesOfStaticStateWithAKernel() throws Exception {
        assertThat(run(WIDEST, StaticsInLoops.class)).isEqualTo("done");
    }

    /** A kernel's scalar stages are bytecode, which C2 may get wrong as it does a program's. */
    @Test
    void soDoThoseWhoseKernelsC2HasCompiled(@TempDir Path folder) throws Exception {
        Path log = folder.resolve("compiled");
        Path options = Files.writeString(folder.resolve("options"), """
                -XX:CompileCommand=CompileThresholdScaling,*CompiledKernel*::run,0.001
                -XX:CompileCommand=BackgroundCompilation,*CompiledKernel*::run,false
                -Xlog:jit+compilation=debug:file=""" + log);

        int inVectors = Integer.parseInt(run("@" + options, LoopFuzzer.class, "7000", "200"));

        assertThat(Files.readAllLines(log).stream()
                        .filter(line -> line.matches(".* 4 +idem\\S+CompiledKernel.*"))
                        .map(line -> line.replaceAll(".*CompiledKernel|::.*", ""))
                        .distinct())
                .as("kernels that C2 compiled")
                .hasSizeGreaterThan(inVectors * 2 / 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {WIDEST + WITH_SUBNORMALS, AVX2 + WITHOUT_SUBNORMALS})
    void soDoTheHardCases(String width) throws Exception {
        assertThat(run(width, HardLoops.class)).isEqualTo("done");
    }

    @Test
    void aSnapshotInTheMiddleOfALoopIsRestoredWithOtherVectors(@TempDir Path snapshots) throws Exception {
        for (String width : List.of(WIDEST, AVX2, WIDEST)) {
            var _ = run(width, LoopRelay.class, snapshots.toString(), "false");
        }

        assertThat(run(NO_VECTORS, LoopRelay.class, snapshots.toString(), "true")
                        .lines())
                .as("the models of which each leg has run a part")
                .contains("damagesOf10000", "damagesOf100", "european", "barrier", "pareto", "heston", "axpy");
    }

    @ParameterizedTest
    @ValueSource(strings = {NO_VECTORS, OptimizingCompiler.OPTION_WITHOUT})
    void otherJvmsRunTheLoopsAsTheyAre(String machine) throws Exception {
        assertThat(run(machine, LoopFuzzer.class, "0", "30")).isEqualTo("0");
    }

    private static String run(String machine, Class<?> main, String... arguments)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JvmSettings.OPTIONS);
        command.addAll(LoopFuzzer.OPTIONS);
        command.addAll(List.of("-Xmx512m", "-Xlog:disable"));
        command.addAll(List.of(machine.split(" ", -1)));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
        command.addAll(List.of(arguments));
        Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = jvm.inputReader().readAllAsString().strip();
        assertThat(jvm.waitFor()).as(output).isZero();
        return output;
    }
}
