package idem.cluster.client;

import static idem.engine.ports.ChunkedBlob.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.Sha256;
import idem.verifier.input.FileContent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HashCacheTest {
    @TempDir
    Path folder;

    private final byte[] bytes = random(CHUNK_BYTES + 300_001);

    @Test
    void aKnownFileIsReadOnceAndAChangedOneIsHashedAgain() throws IOException {
        assertThat(passesToHash()).isEqualTo(2);
        assertThat(passesToHash()).isEqualTo(1);

        for (int at : new int[] {0, 1 << 18, CHUNK_BYTES - 1, CHUNK_BYTES, bytes.length - 1}) {
            bytes[at] ^= 1;
            assertThat(passesToHash()).isEqualTo(2);
        }
    }

    @Test
    void aDamagedCacheCountsAsEmptyAndIsReplaced() throws IOException {
        passesToHash();
        byte[] saved = Files.readAllBytes(folder.resolve("hashes"));
        saved[saved.length - 1] ^= 1;
        Files.write(folder.resolve("hashes"), saved);

        assertThat(passesToHash()).isEqualTo(2);
        assertThat(passesToHash()).isEqualTo(1);
    }

    @Test
    void everyBitAndEveryLengthHasItsOwnFingerprint() {
        var fingerprinter = new Fingerprinter(random(Fingerprinter.KEY_BYTES));
        byte[] zeros = new byte[Fingerprinter.KEY_BYTES + 21];
        List<String> fingerprints = new ArrayList<>();
        for (int at = 0; at < zeros.length; at++) {
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                zeros[at] = (byte) (1 << bit);
                fingerprints.add(fingerprinter.of(FileContent.of(zeros), 0, zeros.length));
            }
            zeros[at] = 0;
            fingerprints.add(fingerprinter.of(FileContent.of(zeros), 0, at + 1));
        }
        assertThat(fingerprints.stream().distinct().count()).isEqualTo(fingerprints.size());
    }

    private static byte[] random(int length) {
        byte[] drawn = new byte[length];
        new Random(1).nextBytes(drawn);
        return drawn;
    }

    /** Checks the hash that a new process would find, and counts how often that reads the bytes. */
    private long passesToHash() throws IOException {
        var read = new AtomicLong();
        FileContent counted = new FileContent() {
            @Override
            public long size() {
                return bytes.length;
            }

            @Override
            public void read(long position, byte[] into, int offset, int length) {
                read.addAndGet(length);
                System.arraycopy(bytes, (int) position, into, offset, length);
            }
        };
        var cache = new HashCache(folder.resolve("hashes"));
        assertThat(new FingerprintedFile(counted, cache).sha256()).isEqualTo(Sha256.of(bytes));
        cache.save();
        return read.get() / bytes.length;
    }
}
