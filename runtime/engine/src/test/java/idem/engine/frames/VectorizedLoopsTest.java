package idem.engine.frames;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import idem.verifier.JvmSettings;
import idem.verifier.OptimizingCompiler;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares random sums in vectors of each width with the classes that javac wrote, run without C2. Their saved frames must
 * be those of a JVM without vectors too, so any JVM can resume any other's. For more, set {@code idem.sums.seed} and
 * {@code idem.sums.loops}.
 */
class VectorizedSumsTest {
    private static final long SEED = Long.getLong("idem.sums.seed", 1);
    private static final int LOOPS = Integer.getInteger("idem.sums.loops", 48);

    @TempDir
    @SuppressWarnings("NullAway.Init") // JUnit sets it.
    static Path folder;

    private static List<String> plain = List.of();
    private static List<String> withoutVectors = List.of();

    @BeforeAll
    static void runInScalars() throws Exception {
        LoadedProgram program = LoadedProgram.compile(Map.of("Sums", new RandomSums(SEED).source(LOOPS)));
        Files.write(folder.resolve("Sums.class"), Objects.requireNonNull(program.classes.get(RandomSums.CLASS)));
        plain = run(false, OptimizingCompiler.OPTION_WITHOUT);
        withoutVectors = run(true, OptimizingCompiler.OPTION_WITHOUT);
        assertThat(compiledKernels()).isZero();
        assertThat(withoutVectors)
                .filteredOn(line -> line.startsWith(SumRuns.FRAME))
                .hasSizeGreaterThan(LOOPS);
    }

    @ParameterizedTest
    @CsvSource({"-XX:+TieredCompilation, true", "-XX:UseAVX=2, true", "-XX:MaxVectorSize=16, false"})
    void everyWidthGivesTheSameResultsAndFrames(String machine, boolean isWide) throws Exception {
        List<String> lines = run(true, machine);

        assertSame(
                lines.stream().filter(line -> !line.startsWith(SumRuns.FRAME)).toList(), plain);
        assertSame(lines, withoutVectors);
        if (hasAvx2()) {
            // Loops with the same steps share a kernel, as the first quarter do.
            assertThat(compiledKernels())
                    .as("kernels that C2 compiled")
                    .isBetween(isWide ? LOOPS * 2L / 3 : 0, isWide ? LOOPS : 0L);
        }
    }

    private static void assertSame(List<String> actual, List<String> expected) {
        for (int line = 0; line < Math.min(actual.size(), expected.size()); line++) {
            assertThat(actual.get(line)).as("seed %d", SEED).isEqualTo(expected.get(line));
        }
        assertThat(actual.size()).isEqualTo(expected.size());
    }

    private static List<String> run(boolean transformed, String machine) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JvmSettings.OPTIONS);
        command.addAll(List.of(
                "-Xmx256m",
                "-Xlog:disable",
                "-Xlog:jit+compilation=debug:file=" + folder.resolve("compiled"),
                // Other processors have no UseAVX.
                "-XX:+IgnoreUnrecognizedVMOptions",
                "-XX:CompileCommand=CompileThresholdScaling,*.KernelOfSum*::run,0.01",
                "-XX:CompileCommand=BackgroundCompilation,*.KernelOfSum*::run,false",
                "-Didem.kernels.eager=true",
                machine,
                "-cp",
                System.getProperty("java.class.path"),
                SumRuns.class.getName(),
                folder.resolve("Sums.class").toString(),
                String.valueOf(SEED),
                String.valueOf(LOOPS),
                String.valueOf(transformed)));
        Process jvm = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        List<String> lines = jvm.inputReader().readAllLines();
        assertThat(jvm.waitFor()).isZero();
        return lines;
    }

    private static long compiledKernels() throws IOException {
        return Files.readAllLines(folder.resolve("compiled")).stream()
                .filter(line -> line.matches(".* 4 +jdk\\.incubator\\.vector\\.KernelOfSum.*"))
                .map(line -> line.replaceAll(".*KernelOfSum|::.*", ""))
                .distinct()
                .count();
    }

    private static boolean hasAvx2() {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        return System.getProperty("os.arch").equals("amd64")
                && Integer.parseInt(jvm.getVMOption("UseAVX").getValue()) >= 2;
    }
}
