package idem.engine.channels;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.wire.WordBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class QueueCodecTest {
    private final QueueCodec codec = new QueueCodec();

    @Test
    void anyQueueComesBack() {
        for (int seed = 0; seed < 2000; seed++) {
            var random = new Random(seed);
            var queue = new WordBuffer().putInt(random.nextInt());
            for (int entries = random.nextInt(8); entries > 0; entries--) {
                int length = random.nextInt(7);
                if (random.nextInt(4) == 0) {
                    queue.putInt(Entry.LONG << 16 | Entry.REPLY).putInt(length);
                } else {
                    queue.putInt(length << 16 | random.nextInt(3));
                }
                random.ints(length).forEach(word -> queue.putInt(word >> random.nextInt(Integer.SIZE)));
            }

            byte[] packed = codec.pack(queue.array(), 1, queue.size());

            assertThat(QueueCodec.unpack(packed, queue.size() - 1))
                    .as("seed %d", seed)
                    .isEqualTo(Arrays.copyOfRange(queue.array(), 1, queue.size()));
        }
    }

    @Test
    void likeRequestsShrink() {
        var queue = new WordBuffer();
        for (int key = 1_000_000; key < 1_001_000; key++) {
            queue.putInt(3 << 16).putInt(key).putLong(Long.MIN_VALUE + 12_345_678);
        }

        assertThat(codec.pack(queue.array(), 0, queue.size())).hasSizeLessThan(2100);
    }
}
