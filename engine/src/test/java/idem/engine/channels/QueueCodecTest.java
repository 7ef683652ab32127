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
            var queue = new WordBuffer();
            for (int entries = random.nextInt(8); entries > 0; entries--) {
                int length = random.nextInt(7);
                if (random.nextInt(3) == 0) {
                    int stride = 1 + random.nextInt(9);
                    length *= stride;
                    queue.putInt(Entry.runHeader(2, stride, false)).putInt(length);
                } else if (random.nextInt(4) == 0) {
                    queue.putInt(Entry.LONG << 16 | Entry.REPLY).putInt(length);
                } else {
                    queue.putInt(length << 16 | random.nextInt(3));
                }
                random.ints(length).forEach(word -> queue.putInt(word >> random.nextInt(Integer.SIZE)));
            }

            byte[] packed = codec.pack(queue.array(), queue.size());

            assertThat(codec.unpack(packed, queue.size()))
                    .as("seed %d", seed)
                    .isEqualTo(Arrays.copyOf(queue.array(), queue.size()));
        }
    }

    @Test
    void likeRequestsShrink() {
        var queue = new WordBuffer();
        for (int key = 1_000_000; key < 1_001_000; key++) {
            queue.putInt(3 << 16).putInt(key).putLong(Long.MIN_VALUE + 12_345_678);
        }

        assertThat(codec.pack(queue.array(), queue.size())).hasSizeLessThan(2100);
    }

    @Test
    void soDoThoseOfARun() {
        var queue = new WordBuffer().putInt(Entry.runHeader(0, 3, false)).putInt(3000);
        for (int key = 1_000_000; key < 1_001_000; key++) {
            queue.putInt(key).putLong(Long.MIN_VALUE + 12_345_678);
        }

        assertThat(codec.pack(queue.array(), queue.size())).hasSizeLessThan(1800);
    }
}
