package idem.engine.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Images with more new bytes than one blob holds. The blobs are scaled down to a MiB. */
class LargeImageTest {
    private static final int BLOB_BYTES = 1 << 20;
    private static final int MANIFEST_BYTES = 16 << 10;

    private final Random random = new Random(1);

    @Test
    void theyAreCutIntoBlobsOnWhichLaterImagesBuild() {
        byte[] state = noise(5 * BLOB_BYTES);
        ImageChain chain = ImageChain.EMPTY;
        List<byte[]> stored = new ArrayList<>();
        for (int round = 0; round < 40; round++) {
            Image image = imageOf(state, chain);
            chain = image.chain();
            stored = Image.select(stored, image.kept());
            stored.addAll(image.apart());
            stored.add(image.blob());

            byte[] read = new byte[state.length];
            new ChunkReader(stored).fill(read, read.length);
            assertThat(read).isEqualTo(state);
            assertThat(stored.stream().map(blob -> blob.length)).allMatch(bytes -> bytes < BLOB_BYTES + MANIFEST_BYTES);

            byte[] change = noise(random.nextInt(3 * BLOB_BYTES));
            System.arraycopy(change, 0, state, random.nextInt(state.length - change.length), change.length);
        }
    }

    @Test
    void oneThatNeedsTooManyIsRefused() {
        assertThatThrownBy(() -> imageOf(noise(32 * BLOB_BYTES), ImageChain.EMPTY))
                .isInstanceOf(ImageException.class)
                .hasMessageContaining("over 31 blobs");
    }

    private byte[] noise(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static Image imageOf(byte[] state, ImageChain previous) {
        var out = new ChunkWriter(previous);
        out.addArray(state, 0, state.length);
        return out.finish(BLOB_BYTES, true);
    }
}
