package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A segment has one entry that was synced, and then three that were not, which reach into six sectors. */
class TornTailTest {
    private static final int SECTOR = 512;
    private static final int SECTORS = 6;
    private static final int[] LENGTHS = {200, 1_200, 150, 1_200};

    @TempDir
    Path folder;

    private final byte[] whole = new byte[(SECTORS + 2) * SECTOR];
    private final int[] ends = new int[LENGTHS.length];

    TornTailTest() {
        ByteBuffer log = ByteBuffer.wrap(whole).putLong(-1);
        for (int entry = 0; entry < LENGTHS.length; entry++) {
            int start = log.position();
            byte[] content = new byte[LENGTHS[entry]];
            Arrays.fill(content, (byte) 0x55);
            log.put((byte) (content.length | 0x80))
                    .put((byte) (content.length >> 7))
                    .put(content);
            CRC32C sum = new CRC32C();
            sum.update(whole, start, log.position() - start);
            ends[entry] = log.putInt((int) sum.getValue()).position();
        }
    }

    @Test
    void whicheverSectorsWereWrittenOnlyWholeEntriesAreLeft() throws IOException {
        for (int written = 0; written < 1 << SECTORS; written++) {
            byte[] torn = whole.clone();
            for (int sector = 0; sector < SECTORS; sector++) {
                if ((written >> sector & 1) == 0) {
                    Arrays.fill(torn, Math.max(ends[0], sector * SECTOR), (sector + 1) * SECTOR, (byte) 0);
                }
            }
            int intact = Arrays.equals(torn, whole) ? whole.length : Arrays.mismatch(torn, whole);
            int kept = Arrays.stream(ends).filter(end -> end <= intact).max().orElseThrow();

            assertThat(Arrays.copyOf(mended(torn), whole.length))
                    .as("sectors %s", Integer.toBinaryString(written))
                    .isEqualTo(Arrays.copyOf(Arrays.copyOf(whole, kept), whole.length));
        }
    }

    @Test
    void aFlippedBitInAnEntryThatOthersFollowIsLeftForRatisToFind() throws IOException {
        for (int bit = Long.SIZE; bit < ends[0] * Byte.SIZE; bit++) {
            byte[] damaged = whole.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);

            assertThat(mended(damaged)).as("bit %d", bit).isEqualTo(damaged);
        }
    }

    private byte[] mended(byte[] segment) throws IOException {
        Path file = Files.write(folder.resolve("log_inprogress_0"), segment);
        TornTail.dropFrom(file);
        return Files.readAllBytes(file);
    }
}
