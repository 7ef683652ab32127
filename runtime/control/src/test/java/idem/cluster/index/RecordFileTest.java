package idem.cluster.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordFileTest {
    private static final int HEADER_BYTES = 12;

    /** The file is read through a window, which some records straddle and one outgrows. */
    @ParameterizedTest
    @ValueSource(ints = {0, 6, 9, 100})
    void aFlippedByteCostsOnlyItsRecordWhereverThatLies(int placeInRecord, @TempDir Path folder) throws IOException {
        var random = new Random(placeInRecord);
        List<byte[]> records = new ArrayList<>();
        for (int at = 0; at < 12; at++) {
            records.add(
                    new byte[at == 5 ? FileWindow.LEAST_BYTES + 1 : 100 + random.nextInt(FileWindow.LEAST_BYTES / 3)]);
            random.nextBytes(records.getLast());
        }
        Path path = folder.resolve("index");
        var file = new RecordFile(path);
        file.replaceAll(records);
        byte[] sound = Files.readAllBytes(path);
        assertThat(file.readAll().records()).containsExactlyElementsOf(records);
        assertThat(file.readAll().damaged()).isFalse();

        int start = 0;
        for (byte[] hit : records) {
            byte[] damaged = sound.clone();
            damaged[start + placeInRecord] ^= 0x10;
            Files.write(path, damaged);
            List<byte[]> others = new ArrayList<>(records);
            others.remove(hit);

            RecordLog.Contents contents = file.readAll();

            assertThat(contents.records()).containsExactlyElementsOf(others);
            assertThat(contents.damaged()).isTrue();
            assertThat(contents.unreadable()).isFalse();
            start += HEADER_BYTES + hit.length;
        }
    }
}
