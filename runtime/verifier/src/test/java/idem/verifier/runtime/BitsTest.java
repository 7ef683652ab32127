package idem.verifier.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BitsTest {
    @Test
    void itAgreesWithTheJdk() {
        long[] words = LongStream.concat(
                        LongStream.of(0, 1, -1, Long.MIN_VALUE, Long.MAX_VALUE, Integer.MIN_VALUE, 1L << 31),
                        new Random(1).longs(20))
                .toArray();
        for (long bits : words) {
            for (long mask : words) {
                assertThat(Bits.compress(bits, mask)).isEqualTo(Long.compress(bits, mask));
                assertThat(Bits.expand(bits, mask)).isEqualTo(Long.expand(bits, mask));
                assertThat(Bits.compress((int) bits, (int) mask)).isEqualTo(Integer.compress((int) bits, (int) mask));
                assertThat(Bits.expand((int) bits, (int) mask)).isEqualTo(Integer.expand((int) bits, (int) mask));
            }
        }
    }
}
