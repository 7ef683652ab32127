package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.node.memory.Heap;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real pause or cut is found late for as long as a notice stands. */
@Timeout(120)
class PauseNoticeTest {
    @ParameterizedTest
    @ValueSource(strings = {"-XX:+UseParallelGC", "-XX:+UseSerialGC"})
    void aGrowingHeapExpectsAFullCollectionOnlyShortlyBeforeIt(String collector) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        collector,
                        "-Xms48m",
                        "-Xmn16m",
                        "-Xmx320m",
                        "-XX:-UseAdaptiveSizePolicy",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Filler.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        List<String> expected = process.inputReader().lines().toList();

        assertThat(expected).hasSizeGreaterThan(200).endsWith("true");
        assertThat(expected.indexOf("true")).isGreaterThan(expected.size() * 3 / 4);
    }

    /** Says after each MiB whether a full collection is expected, until one comes. */
    static final class Filler {
        public static void main(String[] args) {
            var heap = new Heap(System::nanoTime);
            GarbageCollectorMXBean full = ManagementFactory.getGarbageCollectorMXBeans().stream()
                    .filter(collector -> collector.getName().contains("MarkSweep"))
                    .findAny()
                    .orElseThrow();
            Queue<byte[][]> alive = new ArrayDeque<>();
            while (full.getCollectionCount() == 0) {
                System.out.println(heap.expectsFullCollection());
                alive.add(new byte[128][8 << 10]);
                if (alive.size() > 32) {
                    alive.remove();
                }
                heap.lookAhead();
            }
        }
    }
}
