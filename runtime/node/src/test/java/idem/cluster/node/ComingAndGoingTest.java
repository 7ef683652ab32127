package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.NumberRanges;
import idem.cluster.node.disk.DataFolder;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Measures what runs leave behind once they are deleted. The property {@code idem.runs} says how many come and go. */
class ComingAndGoingTest {
    private static final int RUNS = Integer.getInteger("idem.runs", 20);
    private static final int REPORTS = 10;

    @TempDir
    Path root;

    @Test
    @Timeout(3600)
    void theIndexDoesNotGrow() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Path data = cluster.data(cluster.addresses().getFirst());
            File index = DataFolder.indexIn(data).toFile();
            for (int report = 1; report <= REPORTS; report++) {
                long[] submissionsNs = LongStream.generate(() -> comeAndGo(cluster))
                        .limit(RUNS / REPORTS)
                        .sorted()
                        .toArray();
                InProcessCluster.await(
                        () -> ResultIndex.read(index.toPath()).findAny().isEmpty() && index.length() < 500);
                System.gc();
                LongSummaryStatistics files =
                        filesUnder(data.toFile()).mapToLong(File::length).summaryStatistics();
                System.out.printf(
                        Locale.ROOT,
                        "%d runs: heap %d KiB, %d files of %d KiB, index %d bytes, median submission %.1f ms%n",
                        report * RUNS / REPORTS,
                        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 10,
                        files.getCount(),
                        files.getSum() >> 10,
                        index.length(),
                        submissionsNs[submissionsNs.length / 2] / 1e6);
            }
            assertThat(cluster.client.status().deleted().spans()).containsExactly(new NumberRanges.Span(1, RUNS));
        }
    }

    /** Unlike {@link Files#walk}, it bears a file that goes meanwhile. */
    private static Stream<File> filesUnder(File place) {
        File[] inside = place.listFiles();
        return inside == null ? Stream.of(place) : Stream.of(inside).flatMap(ComingAndGoingTest::filesUnder);
    }

    /** Returns how long the submission took. */
    private static long comeAndGo(InProcessCluster cluster) {
        long startNs = System.nanoTime();
        long run = RunsTest.submit(cluster, LostGroupTest.Squares.class);
        long tookNs = System.nanoTime() - startNs;
        cluster.client.delete(cluster.client.await(run, _ -> {}, _ -> {}).identity());
        return tookNs;
    }
}
