package idem.engine.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeflationTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1 << 20, (1 << 20) + 1, 2 << 20, 3_500_000})
    void partsInflateAsOneStream(int length) {
        var random = new Random(length);
        byte[] bytes = new byte[length];
        for (int i = 0; i < length; i++) {
            bytes[i] = (byte) random.nextInt(i < 1 << 20 ? 4 : 256);
        }

        byte[] deflated = Deflation.deflateInParts(bytes);

        assertThat(Deflation.inflate(deflated)).isEqualTo(bytes);
        assertThat(deflated.length).isLessThan(Deflation.deflate(bytes).length + 1_000);
    }
}
