package idem.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import idem.api.Lanes;
import idem.corpus.Kernels;
import idem.corpus.Scenario;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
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

    /** Plain Java gets these wrong once it is hot, so they are compared with products of big integers. */
    public static final class MaskedProducts extends Scenario {
        @Override
        public Object compute() {
            long[] a = new Random(1).longs(64).toArray();
            long[] b = new Random(2).longs(64).toArray();
            long[] right = new long[a.length];
            Arrays.setAll(
                    right,
                    i -> BigInteger.valueOf(a[i] & -2)
                            .multiply(BigInteger.valueOf(b[i] >>> 32))
                            .longValue());
            long[] products = new long[a.length];
            boolean inAKernel = true;
            boolean inALoop = true;
            for (int round = 0; round < 3000; round++) {
                Lanes.forEach(a.length, i -> products[i] = (a[i] & -2) * (b[i] >>> 32));
                inAKernel &= Arrays.equals(products, right);
                multiplyInALoop(a, b, products);
                inALoop &= Arrays.equals(products, right);
            }
            return " kernel " + inAKernel + ", loop " + inALoop;
        }

        private static void multiplyInALoop(long[] a, long[] b, long[] products) {
            for (int i = 0; i < a.length; i++) {
                products[i] = (a[i] & -2) * (b[i] >>> 32);
            }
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
                        "-XX:CompileCommand=BackgroundCompilation,*::multiplyInALoop,false",
                        machine,
                        "-cp",
                        System.getProperty("java.class.path"),
                        VectorWidthsTest.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();

        assertThat(new String(jvm.getInputStream().readAllBytes(), UTF_8))
                .isEqualTo(new Hot().compute() + " kernel true, loop true");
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
        for (Class<? extends Scenario> scenario : List.of(Hot.class, MaskedProducts.class)) {
            Reference.run(
                    Verifier.check(ProgramSource.ofClass(scenario), MemoryInput.EMPTY),
                    (_, content) -> System.out.print(new String(content, UTF_8)));
        }
    }
}
