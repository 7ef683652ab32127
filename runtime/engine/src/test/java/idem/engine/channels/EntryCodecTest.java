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

    @Test
    void requestsOfEveryKindAreCountedPackedOrNot() {
        var random = new Random(2);
        for (int piece = 0; piece < 200; piece++) {
            var entries = new WordBuffer();
            long expected = 0;
            for (int group = random.nextInt(6); group >= 0; group--) {
                expected += putEntries(entries, random);
            }

            assertThat(EntryCodec.countRequests(new ByteSource(pack(entries)), entries.size()))
                    .isEqualTo(expected);
            assertThat(Entry.requestsBetween(entries.array(), 0, entries.size()))
                    .isEqualTo(expected);
        }
    }

    /** Puts a run, or some entries that are alike, and returns how many requests that is. */
    private static int putEntries(WordBuffer words, Random random) {
        int count = 1 + random.nextInt(random.nextBoolean() ? 4 : 300);
        int stride = 1 + random.nextInt(40);
        int kind = random.nextInt(5);
        if (kind < 2) {
            words.putInt(Entry.runHeader(1, stride, kind == 1)).putInt(count * stride + 2 * kind);
            random.ints(count * stride + 2L * kind).forEach(words::putInt);
            return count;
        }
        for (int i = 0; i < count; i++) {
            if (kind == 2) {
                words.putInt(Entry.LONG << 16 | 1).putInt(stride);
            } else {
                words.putInt(stride << 16 | (kind == 3 ? 1 : Entry.MARK));
            }
            random.ints(stride, 0, 1000).forEach(words::putInt);
        }
        return kind == 4 ? 0 : count;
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
