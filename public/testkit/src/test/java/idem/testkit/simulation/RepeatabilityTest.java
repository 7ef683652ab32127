package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatabilityTest {
    /** The second run has classes of its own, so that nothing can depend on an address or on what was cached. */
    @ParameterizedTest
    @ValueSource(longs = {5, 17})
    void aSeedAlwaysGivesTheSameTrace(long tangle) {
        Subject first = Workload.tangle(tangle).subject();
        Subject second = Workload.tangle(tangle).subject();
        List<Long> forwards = LongStream.range(0, 8)
                .mapToObj(seed -> Simulation.run(first, seed).trace())
                .toList();
        List<Long> backwards = LongStream.range(0, 8)
                .mapToObj(seed -> Simulation.run(second, 7 - seed).trace())
                .toList();
        assertThat(forwards).doesNotHaveDuplicates().isEqualTo(backwards.reversed());
    }
}
