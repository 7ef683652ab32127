package idem.cluster.logs;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.logs.LogPage.Dated;
import idem.engine.wire.RecordCodec;
import idem.verifier.logs.LogMessage;
import idem.verifier.stored.Tag;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogBookTest {
    private static final long LIMIT_BYTES = 100_000;

    private final LogBook book = new LogBook(LIMIT_BYTES, 0);

    @Test
    void aFloodLosesItsOwnOldestMessagesAndCountsThem() {
        book.add(message(1, 1), true);
        LongStream.rangeClosed(1, 100_000).forEach(number -> book.add(message(2, number), true));
        LogPage page = book.since(0, _ -> true);
        assertThat(book.bytes()).isLessThanOrEqualTo(LIMIT_BYTES);
        assertThat(page.messages()).startsWith(message(1, 1)).endsWith(message(2, 99_999), message(2, 100_000));
        assertThat(page.dropped() + page.messages().size()).isEqualTo(100_001);
    }

    @Test
    void manyObjectsThatEachWriteOnceStayWithinTheLimit() {
        LongStream.range(0, 100_000).forEach(id -> book.add(message(id, 1), true));
        assertThat(book.bytes()).isLessThanOrEqualTo(LIMIT_BYTES);
        assertThat(book.since(0, _ -> true).messages()).endsWith(message(99_999, 1));
    }

    @Test
    void copiesPushOutNoneOfANodesOwnMessages() {
        LongStream.rangeClosed(1, 100).forEach(number -> book.add(message(0, number), true));
        LongStream.rangeClosed(1, 1000).forEach(id -> book.add(message(id, 1), false));
        assertThat(book.ownSince(0).messages()).hasSize(100);
        assertThat(book.since(0, _ -> true).dropped()).isZero();
        assertThat(book.bytes()).isLessThanOrEqualTo(2 * LIMIT_BYTES);
    }

    @Test
    void aRepeatIsNotNewAndACopyIsNotPassedOn() {
        book.add(message(1, 1), false);
        long cursor = book.since(0, _ -> true).cursor();
        book.add(message(1, 1), true);
        book.add(message(1, 2), true);
        assertThat(book.since(cursor, _ -> true).messages()).containsExactly(message(1, 2));
        assertThat(book.ownSince(0).messages()).containsExactly(message(1, 2));
    }

    @Test
    void aFolderKeepsTheLatestRunsAndPassesOverADamagedFile(@TempDir Path root) throws IOException {
        var page = new LogPage(List.of(message(1, 1)), 3, 0);
        new LogFolder(root, 1000, () -> Long.MAX_VALUE, new DiskCalls(() -> 0)).write("../old", page);
        Path old = onlyFileIn(root);
        Files.setLastModifiedTime(old, FileTime.fromMillis(0));
        var folder = new LogFolder(root, Files.size(old) + 1, () -> Long.MAX_VALUE, new DiskCalls(() -> 0));
        folder.write("new", page);
        assertThat(folder.read("../old")).isEmpty();
        assertThat(folder.read("new")).contains(page);
        Files.writeString(onlyFileIn(root), "damaged");
        assertThat(folder.read("new")).isEmpty();
    }

    @Test
    void aFolderLeavesTheDisksLast32MiBFree(@TempDir Path root) {
        var page = new LogPage(List.of(message(1, 1)), 0, 0);
        var folder = new LogFolder(root, 1000, () -> (32 << 20) + 1, new DiskCalls(() -> 0));
        assertThat(folder.writeRepaired("copied", page)).isEqualTo(LogFolder.Outcome.FAILED);
        assertThat(folder.write("own", page)).isFalse();
        assertThat(root).isEmptyDirectory();
    }

    @Test
    void aFailedWriteLeavesNoFile(@TempDir Path root) throws IOException {
        var page = new LogPage(List.of(message(1, 1)), 0, 0);
        var folder = new LogFolder(root, 1000, () -> Long.MAX_VALUE, new DiskCalls(() -> 0));
        folder.write("run", page);
        Path file = onlyFileIn(root);
        Files.delete(file);
        Files.createDirectory(file);
        assertThat(folder.write("run", page)).isFalse();
        assertThat(onlyFileIn(root)).isEqualTo(file);
    }

    @Test
    void repairDeletesNoOtherLog(@TempDir Path root) throws IOException {
        var page = new LogPage(List.of(message(1, 1)), 0, 0);
        new LogFolder(root, 1000, () -> Long.MAX_VALUE, new DiskCalls(() -> 0)).write("own", page);
        Path own = Files.setLastModifiedTime(onlyFileIn(root), FileTime.fromMillis(0));
        var folder = new LogFolder(root, Files.size(own) + 1, () -> Long.MAX_VALUE, new DiskCalls(() -> 0));
        assertThat(folder.writeRepaired("copied", page)).isEqualTo(LogFolder.Outcome.OVER_LIMIT);
        assertThat(folder.read("own")).contains(page);
    }

    public record EarlierPage(
            @Tag(1) List<Dated> messages,
            @Tag(2) long dropped,
            @Tag(3) long cursor) {}

    @Test
    void aPageThatAnEarlierBuildStoredHasNoLosses() {
        byte[] stored = RecordCodec.of(EarlierPage.class).encode(new EarlierPage(List.of(message(1, 1)), 3, 7));
        assertThat(RecordCodec.of(LogPage.class).decode(stored)).isEqualTo(new LogPage(List.of(message(1, 1)), 3, 7));
    }

    private static Path onlyFileIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            List<Path> all = files.toList();
            assertThat(all).hasSize(1);
            return all.getFirst();
        }
    }

    private static Dated message(long id, long number) {
        return new Dated(5, new LogMessage(LogMessage.Author.ofObject(id, "book"), number, 1, "", "line\n"), 0);
    }
}
