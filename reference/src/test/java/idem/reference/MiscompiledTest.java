package idem.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.corpus.Scenario;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Plain Java 25 gets these wrong once they are hot, so each compares its later answers with its first. */
class MiscompiledTest {
    public static final class Hot extends Scenario {
        @Override
        public Object compute() {
            long[] block = new Random(1).longs(1000).toArray();
            long[] first = {rotated(block), shifted(block), compressed(block)};
            boolean[] same = {true, true, true};
            for (int round = 0; round < 20_000; round++) {
                same[0] &= rotated(block) == first[0];
                same[1] &= shifted(block) == first[1];
                same[2] &= round > 2_000 || compressed(block) == first[2];
            }
            return "rotated " + same[0] + ", shifted " + same[1] + ", compressed " + same[2];
        }

        private static long rotated(long[] block) {
            long sum = 0;
            for (int i = 0; i < block.length; i++) {
                sum ^= Long.rotateLeft(block[i], i);
            }
            return sum;
        }

        private static long shifted(long[] block) {
            long sum = 0;
            for (int i = 0; i < block.length; i++) {
                sum ^= (block[i] << i) | (block[i] >>> (64 - i));
            }
            return sum;
        }

        private static long compressed(long[] masks) {
            long sum = 0;
            for (long mask : masks) {
                sum += Long.compress(Long.MIN_VALUE, mask);
            }
            return sum;
        }
    }

    @Test
    void hotCodeGivesWhatColdCodeDoesInAJvmWithTheUsualSettings() throws Exception {
        Process jvm = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-XX:CompileCommand=quiet",
                        "-XX:CompileCommand=BackgroundCompilation,*Hot::*,false",
                        "-cp",
                        System.getProperty("java.class.path"),
                        MiscompiledTest.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();

        assertThat(new String(jvm.getInputStream().readAllBytes(), UTF_8))
                .isEqualTo("rotated true, shifted true, compressed true");
        assertThat(jvm.waitFor()).isZero();
    }

    public static void main(String[] arguments) {
        Reference.run(
                Verifier.check(ProgramSource.ofClass(Hot.class), MemoryInput.EMPTY),
                (_, content) -> System.out.print(new String(content, UTF_8)));
    }
}
