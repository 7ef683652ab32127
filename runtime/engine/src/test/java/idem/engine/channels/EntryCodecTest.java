package idem.engine.channels;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.wire.ByteSink;
import idem.engine.wire.ByteSource;
import idem.engine.wire.WordBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EntryCodecTest {
    @Test
    void anyEntriesComeBack() {
        for (int seed = 0; seed < 2000; seed++) {
            var random = new Random(seed);
            var entries = new WordBuffer();
            for (int tables = random.nextInt(6); tables > 0; tables--) {
                addTable(entries, random);
            }

            int[] unpacked = new int[entries.size()];
            EntryCodec.unpack(new ByteSource(pack(entries)), unpacked, 0, unpacked.length);

            assertThat(unpacked).as("seed %d", seed).isEqualTo(Arrays.copyOf(entries.array(), entries.size()));
        }
    }

    @Test
    void likeRequestsShrink() {
        var entries = new WordBuffer();
        for (int key = 1_000_000; key < 1_001_000; key++) {
            entries.putInt(3 << 16).putInt(key).putLong(Long.MIN_VALUE + 12_345_678);
        }

        assertThat(pack(entries)).hasSizeLessThan(1100);
    }

    @Test
    void soDoThoseOfARun() {
        var entries = new WordBuffer().putInt(Entry.runHeader(0, 3, false)).putInt(3000);
        for (int key = 1_000_000; key < 1_001_000; key++) {
            entries.putInt(key).putLong(Long.MIN_VALUE + 12_345_678);
        }

        assertThat(pack(entries)).hasSizeLessThan(1100);
    }

    private static void addTable(WordBuffer entries, Random random) {
        int rows = 1 + random.nextInt(1 << random.nextInt(10));
        int[] spreads =
                random.ints(1 + random.nextInt(1 << random.nextInt(7)), 0, 33).toArray();
        int form = random.nextInt(3);
        if (form == 0) {
            entries.putInt(Entry.runHeader(2, spreads.length, true)).putInt(2 + rows * spreads.length);
            entries.putLong(random.nextLong());
        }
        for (int row = 0; row < rows; row++) {
            if (form == 1) {
                entries.putInt(Entry.LONG << 16 | Entry.REPLY).putInt(spreads.length);
            } else if (form == 2) {
                entries.putInt(spreads.length << 16 | 1);
            }
            for (int spread : spreads) {
                entries.putInt(spread == 0 ? 7 : random.nextInt() >> (Integer.SIZE - spread));
            }
        }
    }

    private static byte[] pack(WordBuffer entries) {
        var out = new ByteSink();
        EntryCodec.pack(entries.array(), 0, entries.size(), out);
        return out.toArray();
    }
}
