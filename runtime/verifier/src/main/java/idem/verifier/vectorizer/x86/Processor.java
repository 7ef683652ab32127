package idem.verifier.vectorizer.x86;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What Linux says of this machine's processor, beyond what the JVM's options do. */
final class Processor {
    private static final List<String> FLAGS = readFlags();

    /** All but the first processors with AVX-512 have these parts of it. */
    static final boolean HAS_USUAL_AVX512 = FLAGS.containsAll(List.of("avx512dq", "avx512vl"));

    /**
     * AMD's Zen, which brought the instruction {@code clzero}, takes subnormals at full speed in a fused product. Intel's processors take
     * over a hundred cycles. Results are the same either way, and tests set the property to run both kinds of code.
     */
    static final boolean HAS_FAST_SUBNORMALS = Boolean.parseBoolean(
            System.getProperty("idem.kernels.subnormals", String.valueOf(FLAGS.contains("clzero"))));

    private Processor() {}

    private static List<String> readFlags() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/cpuinfo"))) {
            return lines.filter(line -> line.startsWith("flags"))
                    .findFirst()
                    .map(line -> List.of(line.split(" ", -1)))
                    .orElse(List.of());
        } catch (IOException _) {
            return List.of();
        }
    }
}
