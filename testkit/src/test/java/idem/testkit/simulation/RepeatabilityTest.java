package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatabilityTest {
    /** The second run has classes of its own, so that nothing can depend on an address or on what was cached. */
    @ParameterizedTest
    @ValueSource(longs = {5, 17})
    void aSeedAlwaysGivesTheSameTrace(long tangle) {
        List<Long> seeds = LongStream.range(0, 8).boxed().toList();
        assertThat(traces(tangle, seeds))
                .doesNotHaveDuplicates()
                .isEqualTo(traces(tangle, seeds.reversed()).reversed());
    }

    /** As in a campaign, a pool runs them: a checkpoint can hold an exception, whose trace would show our callers. */
    private static List<Long> traces(long tangle, List<Long> seeds) {
        Subject subject = Workload.tangle(tangle).subject();
        try (ExecutorService pool = Executors.newSingleThreadExecutor()) {
            return seeds.stream()
                    .map(seed -> CompletableFuture.supplyAsync(() -> Simulation.run(subject, seed), pool))
                    .map(verdict -> verdict.join().trace())
                    .toList();
        }
    }
}
