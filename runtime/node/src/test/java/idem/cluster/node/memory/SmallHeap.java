package idem.cluster.node.memory;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A JVM of its own, for a test that fills a heap. */
final class SmallHeap {
    private static final int PIECE_BYTES = 1 << 10;

    private SmallHeap() {}

    static String outputOf(Class<?> main, String... arguments) throws IOException {
        List<String> line = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-Xmn16m",
                "-XX:+UseSerialGC",
                "-Xlog:disable",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName()));
        line.addAll(List.of(arguments));
        Process child = new ProcessBuilder(line)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try (var output = child.inputReader()) {
            return output.readAllAsString();
        }
    }

    static byte[][] fill(int heapPercent) {
        return new byte[(int) (Runtime.getRuntime().maxMemory() / 100 * heapPercent / PIECE_BYTES)][PIECE_BYTES];
    }
}
