package idem.cluster.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordFileTest {
    private static final int HEADER_BYTES = 12;

    @Test
    void aDamagedLengthMakesNoRoomForTheRestOfTheFile(@TempDir Path folder) throws IOException {
        Path path = folder.resolve("index");
        var file = new RecordFile(path);
        int records = 4096;
        for (int record = 0; record < records; record++) {
            file.append(new byte[4 << 10]);
        }
        long soundBytes = bytesAllocatedToRead(file, records);
        try (var raw = new RandomAccessFile(path.toFile(), "rw")) {
            raw.seek(Integer.BYTES);
            raw.writeInt((int) raw.length() - HEADER_BYTES);
        }

        assertThat(bytesAllocatedToRead(file, records - 1)).isLessThan(soundBytes + Files.size(path) / 4);
    }

    private static long bytesAllocatedToRead(RecordFile file, int records) throws IOException {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        assertThat(file.readAll().records()).hasSize(records);
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    @Test
    void aFileThatWasWrittenAnewIsStillKnownToHaveBeenCut(@TempDir Path folder) throws IOException {
        Path path = folder.resolve("index");
        var file = new RecordFile(path);
        file.append(new byte[1000]);
        file.sync();
        try (RecordLog.Draft draft = file.beginDraft(0)) {
            draft.append(new byte[10]);
            draft.append(new byte[10]);
            draft.replaceLog();
        }
        file.sync();

        Files.write(path, Arrays.copyOf(Files.readAllBytes(path), HEADER_BYTES + 10));

        assertThat(new RecordFile(path).readAll().damaged()).isTrue();
    }

    /** The file is read through a window, which some records straddle and one outgrows. */
    @ParameterizedTest
    @ValueSource(ints = {0, 6, 9, 100})
    void aFlippedByteCostsOnlyItsRecordWhereverThatLies(int placeInRecord, @TempDir Path folder) throws IOException {
        var random = new Random(placeInRecord);
        List<byte[]> records = new ArrayList<>();
        for (int at = 0; at < 12; at++) {
            records.add(new byte[at == 5 ? FileWindow.BYTES + 1 : 100 + random.nextInt(FileWindow.BYTES / 3)]);
            random.nextBytes(records.getLast());
        }
        Path path = folder.resolve("index");
        var file = new RecordFile(path);
        try (RecordLog.Draft draft = file.beginDraft(0)) {
            for (byte[] record : records) {
                draft.append(record);
            }
            draft.replaceLog();
        }
        file.sync();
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
