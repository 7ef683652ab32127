package idem.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import idem.corpus.Kernels;
import idem.corpus.Scenario;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs kernels until the JIT has compiled them, in JVMs with vectors of each width and with none. */
class VectorWidthsTest {
    private static final List<String> WIDE = List.of("-XX:+TieredCompilation", "-XX:UseAVX=2");
    private static final List<String> SCALAR = List.of("-XX:MaxVectorSize=16", "-XX:TieredStopAtLevel=1");

    public static final class Hot extends Scenario {
        @Override
        public Object compute() {
            long digest = 0;
            for (int round = 0; round < 3000; round++) {
                digest = Kernels.everyOperation(digest, round % 100);
            }
            return digest;
        }
    }

    @TempDir
    Path folder;

    static Stream<String> machines() {
        return Stream.concat(WIDE.stream(), SCALAR.stream());
    }

    @ParameterizedTest
    @MethodSource("machines")
    void everyWidthGivesWhatPlainJavaGives(String machine) throws Exception {
        Process jvm = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-Xlog:disable",
                        "-Xlog:class+load:file=" + folder.resolve("classes"),
                        // Other processors have no UseAVX.
                        "-XX:+IgnoreUnrecognizedVMOptions",
                        "-XX:CompileCommand=quiet",
                        "-XX:CompileCommand=CompileThresholdScaling,*.Kernel*::run,0.05",
                        "-XX:CompileCommand=BackgroundCompilation,*.Kernel*::run,false",
                        machine,
                        "-cp",
                        System.getProperty("java.class.path"),
                        VectorWidthsTest.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();

        assertThat(new String(jvm.getInputStream().readAllBytes(), UTF_8))
                .isEqualTo(String.valueOf(new Hot().compute()));
        assertThat(jvm.waitFor()).isZero();
        if (hasAvx2()) {
            assertThat(Files.readString(folder.resolve("classes")).contains("jdk.incubator.vector.Kernel/"))
                    .as("the kernels ran in vectors")
                    .isEqualTo(WIDE.contains(machine));
        }
    }

    private static boolean hasAvx2() {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        return System.getProperty("os.arch").equals("amd64")
                && Integer.parseInt(jvm.getVMOption("UseAVX").getValue()) >= 2;
    }

    public static void main(String[] arguments) {
        Reference.run(
                Verifier.check(ProgramSource.ofClass(Hot.class), MemoryInput.EMPTY),
                (_, content) -> System.out.print(new String(content, UTF_8)));
    }
}
