package idem.codecs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Random;
import org.apache.parquet.format.CompressionCodec;
import org.junit.jupiter.api.Test;

class SnappyTest {
    @Test
    void unpacksWhatTheLibraryPacks() throws IOException {
        Random random = new Random(1);
        for (int trial = 0; trial < 3_000; trial++) {
            byte[] content = new byte[1 + random.nextInt(trial % 100 == 0 ? 300_000 : 500)];
            random.nextBytes(content);
            for (int at = 1; at < content.length; at += random.nextInt(1 << (trial % 18))) {
                int offset = 1 + random.nextInt(Math.min(at, 1 << random.nextInt(17)));
                for (int end = Math.min(content.length, at + 1 + random.nextInt(100)); at < end; at++) {
                    content[at] = content[at - offset];
                }
            }
            assertThat(unpack(Compression.snappy(content), content.length))
                    .as("trial " + trial)
                    .isEqualTo(content);
        }
    }

    /** The library never writes an offset of four bytes. */
    @Test
    void readsALongOffsetAndRefusesOneThatLeadsNowhere() throws IOException {
        assertThat(unpack(new byte[] {5, 4, 7, 8, 11, 2, 0, 0, 0}, 5)).containsExactly(7, 8, 7, 8, 7);
        assertThatThrownBy(() -> unpack(new byte[] {5, 4, 7, 8, 10, 0, 0}, 5)).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> unpack(new byte[] {5, 4, 7, 8, 10, 3, 0}, 5))
                .isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> unpack(new byte[] {5, 4, 7, 8}, 5)).isInstanceOf(IOException.class);
    }

    private static byte[] unpack(byte[] packed, int length) throws IOException {
        return Compression.unpack(CompressionCodec.SNAPPY, packed, 0, length);
    }
}
