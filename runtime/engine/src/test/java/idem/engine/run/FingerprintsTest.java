package idem.engine.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FingerprintsTest {
    /** The search expects an even spread, which a shift undoes. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 50})
    void itAgreesWithAPlainSet(int shift) {
        var random = new Random(shift);
        Set<Long> model = new HashSet<>();
        Fingerprints set = Fingerprints.NONE;
        for (int round = 0; round < 100; round++) {
            long[] more = LongStream.concat(
                            random.longs(random.nextInt(200)).map(value -> value >> shift),
                            LongStream.of(Long.MIN_VALUE, Long.MAX_VALUE))
                    .toArray();
            Arrays.stream(more).forEach(model::add);
            set = set.plus(Arrays.stream(more));
        }
        Fingerprints all = set;
        Fingerprints odd = all.minus(
                Fingerprints.NONE.plus(model.stream().mapToLong(value -> value).filter(value -> value % 2 == 0)));

        assertThat(all.size()).isEqualTo(model.size());
        assertThat(model)
                .allMatch(all::contain)
                .allMatch(value -> all.contain(value + 1) == model.contains(value + 1))
                .allMatch(value -> odd.contain(value) == (value % 2 != 0));
    }
}
