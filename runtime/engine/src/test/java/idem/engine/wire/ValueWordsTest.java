package idem.engine.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ValueWordsTest {
    record Carrier(ValueWords words) {}

    private static final RecordCodec<Carrier> CODEC = RecordCodec.of(Carrier.class);

    @Test
    void wideWordsTakeFourBytesAndNarrowOnesLess() {
        assertThat(bytesOf(new Random(1).ints(1_000).toArray())).isLessThan(4_010);
        assertThat(bytesOf(new Random(1).ints(1_000, -60, 60).toArray())).isLessThan(1_010);
        assertThat(bytesOf(new int[0])).isLessThan(10);
    }

    @Test
    void aMessageThatIsCutShortIsRefused() {
        byte[] whole = CODEC.encode(
                new Carrier(new ValueWords(new Random(1).ints(1_000).toArray())));

        for (int length : new int[] {100, 3_000}) {
            assertThatThrownBy(() -> CODEC.decode(Arrays.copyOf(whole, length))).isInstanceOf(MalformedException.class);
        }
    }

    private static int bytesOf(int[] words) {
        byte[] encoded = CODEC.encode(new Carrier(new ValueWords(words)));
        assertThat(CODEC.decode(encoded).words().array()).isEqualTo(words);
        return encoded.length;
    }
}
