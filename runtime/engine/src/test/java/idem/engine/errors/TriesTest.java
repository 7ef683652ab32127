package idem.engine.errors;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TriesTest {
    private final Tries tries = new Tries();

    @Test
    void oneCommitBetweenErrorsIsNoProgress() {
        assertThat(tries.allowAnother()).isTrue();
        tries.see(3);
        tries.see(3);
        assertThat(tries.allowAnother()).isTrue();
        tries.see(5);
        assertThat(tries.allowAnother()).isFalse();
    }

    @Test
    void aRunThatGetsOnBetweenErrorsNeverFails() {
        for (int epoch = 1; epoch < 100; epoch += 2) {
            assertThat(tries.allowAnother()).isTrue();
            assertThat(tries.allowAnother()).isTrue();
            tries.see(epoch);
            tries.see(epoch + 1);
        }
    }

    @Test
    void aRepeatedErrorIsPrintedEverMoreRarely() {
        var repeats = new Repeats();

        assertThat(IntStream.range(0, 500).mapToObj(_ -> repeats.count("one")).flatMap(Optional::stream))
                .containsExactly("", " (10 times)", " (100 times)");
        assertThat(repeats.count("another")).contains("");
    }
}
