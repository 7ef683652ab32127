package idem.engine.channels;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StreamHashTest {
    private static final long START = (1L << 40) + 300;

    private final int[] words = new Random(1).ints(1200).toArray();

    @Test
    void doesNotDependOnWhereTheStreamIsCut() {
        for (int cut = 0; cut <= words.length; cut++) {
            int[] rest = Arrays.copyOfRange(words, cut, words.length);

            assertThat(StreamHash.of(words, cut, START) + StreamHash.of(rest, rest.length, START + cut))
                    .isEqualTo(StreamHash.of(words, words.length, START));
        }
    }

    @Test
    void showsAnySwapWithTheFirstWord() {
        Set<Long> hashes = new HashSet<>();
        for (int other = 0; other < words.length; other++) {
            int[] swapped = words.clone();
            swapped[0] = words[other];
            swapped[other] = words[0];
            hashes.add(StreamHash.of(swapped, swapped.length, START));
        }

        assertThat(hashes).hasSameSizeAs(words);
    }
}
