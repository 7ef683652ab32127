package idem.cluster.node.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import idem.engine.ports.SharedBytes;
import idem.engine.ports.SpillDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillFolderTest {
    private static final int MIB = 1 << 20;

    private final byte[] bytes = new byte[MIB];
    private final AtomicInteger readers = new AtomicInteger();
    private final Queue<Runnable> writer = new ArrayDeque<>();
    private final Path path;
    private final SpillFolder folder;
    private final SpillFolder.Session disk;
    private long freeBytes = 1L << 40;
    private long nowNs;

    SpillFolderTest(@TempDir Path root) throws IOException {
        new Random(1).nextBytes(bytes);
        path = Files.createDirectory(root.resolve("spill"));
        Files.writeString(path.resolve("1"), "left by an earlier process");
        folder = new SpillFolder(path, 4 * MIB, () -> freeBytes, () -> true, writer::add, () -> nowNs);
        disk = folder.open();
    }

    @Test
    void piecesOfAnySizeComeBackAndAreReleased() throws IOException {
        SpillDisk.File file = disk.write(List.of(piece(4, 100), piece(1000, 700_000), piece(8, 4)));
        work();

        assertThat(file.written()).isCompleted();
        assertThat(readers).hasValue(0);
        assertThat(file.read(2)).isEqualTo(Arrays.copyOfRange(bytes, 8, 12));
        assertThat(file.read(1)).isEqualTo(Arrays.copyOfRange(bytes, 1000, 701_000));
        assertThat(file.read(0)).isEqualTo(Arrays.copyOfRange(bytes, 4, 104));
    }

    @Test
    void aDamagedPieceIsNotReturned() throws IOException {
        SpillDisk.File file = writeAll();
        bytes[77] ^= 1;
        Files.write(path.resolve("1"), bytes);

        assertThatIOException().isThrownBy(() -> file.read(0)).withMessageEndingWith("is damaged");
    }

    @Test
    void aFileThatWasCutShortIsNamed() throws IOException {
        SpillDisk.File file = writeAll();
        Files.write(path.resolve("1"), new byte[1]);

        assertThatIOException().isThrownBy(() -> file.read(0)).withMessageEndingWith("1 is cut short");
    }

    @Test
    void aRunThatEndsLeavesNoFileEvenIfItWritesLate() {
        var _ = writeAll();
        var _ = disk.write(List.of(piece(0, 8)));
        disk.close();
        var _ = writeAll();

        assertThat(path).isEmptyDirectory();
        assertThat(readers).hasValue(0);
    }

    @Test
    void theQuotaAsksForACommitAndThenRefusesUntilFilesAreDeleted() {
        List<SpillDisk.File> files = List.of(writeAll(), writeAll(), writeAll());
        assertThat(hasRoomAfter(1)).isTrue();
        assertThat(disk.isHalfFull()).isTrue();

        var _ = writeAll();
        assertThat(disk.hasRoom()).isFalse();

        files.forEach(SpillDisk.File::delete);
        assertThat(disk.hasRoom()).isTrue();
        assertThat(disk.isHalfFull()).isFalse();
    }

    @Test
    void aDiskThatIsNearlyFullIsLeftAlone() {
        freeBytes = 500 * MIB;
        assertThat(hasRoomAfter(1)).isFalse();
        assertThat(disk.isHalfFull()).isFalse();

        freeBytes = 1L << 40;
        assertThat(hasRoomAfter(1)).isTrue();
    }

    @Test
    void aDiskThatHasRefusedAFileIsTriedAgainLater() throws IOException {
        Files.writeString(path, "not a folder");
        assertThat(writeAll().written()).isCompletedExceptionally();
        assertThat(readers).hasValue(0);
        assertThat(hasRoomAfter(1)).isFalse();

        Files.delete(path);
        assertThat(hasRoomAfter(60)).isTrue();
        assertThat(folder.isStale(0)).isFalse();
        assertThat(writeAll().written()).isCompleted();
    }

    @Test
    void theCacheHasRoomUntilShortlyBeforeTheKernelWouldWrite() {
        String limit = "nr_dirty_background_threshold 1000";
        assertThat(PageCache.hasRoom(List.of("nr_dirty 700", "nr_dirty_threshold 2000", limit)))
                .isTrue();
        assertThat(PageCache.hasRoom(List.of("nr_dirty 800", "nr_dirty_threshold 2000", limit)))
                .isFalse();
        assertThat(PageCache.hasRoom(List.of())).isFalse();
    }

    @Test
    void filesThatNoCommitFreesBecomeStale() {
        var _ = writeAll();
        assertThat(folder.isStale(0)).isFalse();
        nowNs += 60_000_000_000L;
        assertThat(folder.isStale(0)).isTrue();
        assertThat(folder.isStale(1)).isFalse();
        nowNs += 30_000_000_000L;
        assertThat(folder.isStale(1)).isTrue();
        assertThat(folder.isStale(2)).isFalse();
    }

    private boolean hasRoomAfter(int seconds) {
        nowNs += seconds * 1_000_000_000L;
        var _ = disk.hasRoom();
        work();
        return disk.hasRoom();
    }

    private SpillDisk.File writeAll() {
        SpillDisk.File file = disk.write(List.of(piece(0, MIB)));
        work();
        return file;
    }

    private SharedBytes piece(int start, int length) {
        return new SharedBytes(bytes, start, length, readers);
    }

    private void work() {
        while (!writer.isEmpty()) {
            writer.remove().run();
        }
    }
}
