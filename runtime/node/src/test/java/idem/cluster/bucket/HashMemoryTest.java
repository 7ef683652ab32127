package idem.cluster.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.ChunkedBlob;
import idem.s3.Bucket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HashMemoryTest {
    private static final Place PLACE = new Place("runs", "in/claims");
    private static final BucketRequest.Hash OBJECT = new BucketRequest.Hash(PLACE, 10, "tag", 1_000);
    private static final BucketAnswer.Hashed HASHED = new BucketAnswer.Hashed(
            new Bucket.Revision("v1", ""),
            1_000,
            List.of(new ChunkedBlob("whole", List.of(new ChunkedBlob.Chunk("chunk", 10)))));

    @TempDir
    Path folder;

    @Test
    void hashesOutliveTheProcessAndServeOnlyTheSameObject() {
        new HashMemory(folder, 10).keep(OBJECT, HASHED);

        var memory = new HashMemory(folder, 10);
        assertThat(memory.find(OBJECT)).contains(HASHED);
        assertThat(memory.find(new BucketRequest.Hash(PLACE, 10, "tag"))).contains(HASHED);
        assertThat(memory.find(new BucketRequest.Hash(PLACE, 10, "tag", 1_001))).isEmpty();
        assertThat(memory.find(new BucketRequest.Hash(PLACE, 10, "other"))).isEmpty();
        assertThat(memory.find(new BucketRequest.Hash(PLACE, 11, "tag"))).isEmpty();
        assertThat(memory.find(new BucketRequest.Hash(new Place("theirs", PLACE.key()), 10, "tag")))
                .isEmpty();
    }

    @Test
    void aFileThatIsDamagedOrCutShortCountsAsMissing() throws IOException {
        var memory = new HashMemory(folder, 10);
        memory.keep(OBJECT, HASHED);
        Path file = folder.toFile().listFiles()[0].toPath();
        byte[] sound = Files.readAllBytes(file);

        for (int position = 0; position < sound.length; position++) {
            byte[] damaged = sound.clone();
            damaged[position] ^= 1;
            Files.write(file, damaged);
            assertThat(memory.find(OBJECT)).isEmpty();
            Files.write(file, Arrays.copyOf(sound, position));
            assertThat(memory.find(OBJECT)).isEmpty();
        }
    }

    @Test
    void itsFilesAreBounded() {
        var memory = new HashMemory(folder, 20);
        for (int size = 0; size < 100; size++) {
            memory.keep(new BucketRequest.Hash(PLACE, size, "tag"), HASHED);
        }

        assertThat(folder.toFile().list()).hasSizeBetween(20, 22);
    }
}
