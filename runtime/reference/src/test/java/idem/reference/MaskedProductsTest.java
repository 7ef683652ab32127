package idem.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Lanes;
import idem.corpus.Scenario;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** C2 gets some products of longs wrong if it puts them in vectors. */
class MaskedProductsTest {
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

    @ParameterizedTest
    @ValueSource(strings = {"-XX:+TieredCompilation", "-XX:UseAVX=2", "-XX:MaxVectorSize=16"})
    void theyAreRightAtEveryWidth(String machine) throws Exception {
        Process jvm = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-Xlog:disable",
                        // Other processors have no UseAVX.
                        "-XX:+IgnoreUnrecognizedVMOptions",
                        "-XX:CompileCommand=quiet",
                        "-XX:CompileCommand=BackgroundCompilation,*::forEach,false",
                        "-XX:CompileCommand=BackgroundCompilation,*::multiplyInALoop,false",
                        machine,
                        "-cp",
                        System.getProperty("java.class.path"),
                        MaskedProductsTest.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();

        assertThat(new String(jvm.getInputStream().readAllBytes(), UTF_8)).isEqualTo(" kernel true, loop true");
        assertThat(jvm.waitFor()).isZero();
    }

    public static void main(String[] arguments) {
        Reference.run(
                Verifier.check(ProgramSource.ofClass(MaskedProducts.class), MemoryInput.EMPTY),
                (_, content) -> System.out.print(new String(content, UTF_8)));
    }
}
