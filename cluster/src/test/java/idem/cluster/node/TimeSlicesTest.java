package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class TimeSlicesTest {
    private static final Path OWN_SCHEDULING = Path.of("/proc/thread-self/sched");

    @Test
    void threadsThatAreStartedAfterwardsHaveShortSlicesToo() throws Exception {
        Runtime.Version kernel =
                Runtime.Version.parse(System.getProperty("os.version").replaceFirst("^(\\d+)\\.(\\d+).*", "$1.$2.1"));
        assumeTrue(Files.exists(OWN_SCHEDULING) && kernel.compareTo(Runtime.Version.parse("6.12")) > 0);
        assumeTrue(ownSliceNs().isPresent());

        Optional<Long> sliceNs = onNewThread(() -> {
            TimeSlices.shorten();
            return onNewThread(TimeSlicesTest::ownSliceNs);
        });

        assertThat(sliceNs).hasValue(100_000L);
    }

    private static <T> T onNewThread(Callable<T> work) throws InterruptedException, ExecutionException {
        var task = new FutureTask<>(work);
        Thread.ofPlatform().start(task);
        return task.get();
    }

    private static Optional<Long> ownSliceNs() throws IOException {
        return Files.readAllLines(OWN_SCHEDULING).stream()
                .filter(line -> line.startsWith("se.slice"))
                .map(line -> Long.valueOf(line.replaceAll("\\D", "")))
                .findFirst();
    }
}
