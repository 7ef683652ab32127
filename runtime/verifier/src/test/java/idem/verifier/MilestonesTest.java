package idem.verifier;

import static org.assertj.core.api.Assertions.assertThat;

import idem.verifier.outcome.Milestones;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MilestonesTest {
    @Test
    void areFoundAgainAtTheRequestsAtWhichTheyWereTaken() {
        long[] taken =
                LongStream.rangeClosed(1, 1 << 20).filter(Milestones::isAt).toArray();
        assertThat(taken).startsWith(1, 2, 3, 4, 5, 6, 7, 8, 10, 12, 14, 16, 20).hasSize(76);
        assertThat(IntStream.rangeClosed(1, taken.length)
                        .mapToLong(Milestones::requestAt)
                        .toArray())
                .isEqualTo(taken);
    }
}
