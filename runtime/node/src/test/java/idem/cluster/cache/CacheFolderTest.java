package idem.cluster.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheFolderTest {
    private static final byte[] FILE = new byte[1000];

    @TempDir
    Path root;

    /** A quarter of it has room for three files, with the slack. */
    private long room = 16_000;

    @Test
    void theRunThatWasUsedLongestAgoMakesRoom() {
        CacheFolder folder = open();
        Stream.of("a", "b", "c").forEach(run -> folder.add(run, "1", FILE, List.of()));
        var _ = folder.filesOf("a");

        folder.add("d", "1", FILE, List.of());

        assertThat(kept(folder, "a", "b", "c", "d")).containsExactly("a", "c", "d");
    }

    @Test
    void aRunFillsNeitherTheDiskNorThePlaceOfItsBase() {
        CacheFolder folder = open();
        folder.add("base", "1", FILE, List.of());
        Stream.of("1", "2", "3", "4", "5").forEach(name -> folder.add("edit", name, FILE, List.of("base")));

        assertThat(folder.filesOf("base")).hasSize(1);
        assertThat(usedBytes()).isEqualTo(3L * FILE.length);
    }

    /** A node does this every two seconds. Adding all the sizes up for each run took it several. */
    @Test
    void findingThatManyRunsFitTakesNextToNoWork() throws IOException {
        for (int run = 0; run < 20_000; run++) {
            Files.createDirectory(root.resolve("run-" + run));
        }
        CacheFolder folder = open();
        var _ = folder.filesOf("none");
        long beforeNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();

        folder.shrink(List.of());

        assertThat(Duration.ofNanos(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - beforeNs))
                .isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void itGivesWayToTheStoreAlsoAfterARestart() {
        CacheFolder before = open();
        Stream.of("a", "b", "c").forEach(run -> before.add(run, "1", FILE, List.of()));
        CacheFolder folder = open();

        room = 4_000;
        folder.shrink(List.of("a"));
        assertThat(kept(folder, "a", "b", "c")).containsExactly("a");

        room = 0;
        folder.shrink(List.of("a"));
        assertThat(root).isEmptyDirectory();
    }

    @Test
    void aRunInUseLosesNoMoreThanItMustAndItsTapesLast() {
        CacheFolder folder = open();
        Stream.of("1.replies", "2.tapes", "3.replies").forEach(name -> folder.add("a", name, FILE, List.of()));

        room = 8_000;
        folder.shrink(List.of("a"));
        assertThat(folder.filesOf("a")).hasSize(2);

        room = 4_000;
        folder.shrink(List.of("a"));
        assertThat(folder.filesOf("a")).singleElement().asString().endsWith("2.tapes");
    }

    @Test
    void itKnowsWhichRunsHaveLackedRoom() {
        CacheFolder folder = open();
        Stream.of("evicted", "trimmed", "whole", "late").forEach(run -> folder.add(run, "1", FILE, List.of()));
        folder.add("refused", "1", FILE, List.of("trimmed", "whole", "late"));
        room = 8_000;
        folder.shrink(List.of("trimmed", "whole", "late"));

        assertThat(Stream.of("evicted", "trimmed", "whole", "late", "refused").filter(folder::hasLackedRoomFor))
                .containsExactly("evicted", "trimmed", "refused");
    }

    @Test
    void aTapeTakesThePlaceOfItsOwnRunsReplies() {
        CacheFolder folder = open();
        folder.add("base", "1.replies", FILE, List.of());
        Stream.of("2.replies", "3.replies", "4.tapes", "5.replies", "6.tapes", "7.tapes")
                .forEach(name -> folder.add("edit", name, FILE, List.of("base")));

        assertThat(folder.filesOf("base")).hasSize(1);
        assertThat(folder.filesOf("edit").stream()
                        .map(file -> String.valueOf(Path.of(file).getFileName())))
                .containsExactlyInAnyOrder("4.tapes", "6.tapes");
    }

    @Test
    void deletedRunsAndUnknownOnesGo() {
        CacheFolder folder = open();
        Stream.of("../a", "b", "c").forEach(run -> folder.add(run, "1", FILE, List.of()));

        folder.delete("b");
        folder.retain(Stream.of("../a", "b"));

        assertThat(kept(folder, "../a", "b", "c")).containsExactly("../a");
        assertThat(usedBytes()).isEqualTo(FILE.length);
    }

    @Test
    void aFileThatIsShortOrGoneGivesFewerBytes() throws IOException {
        String file = Files.write(root.resolve("file"), new byte[] {1, 2, 3}).toString();
        try (var files = new OpenFiles(List::of)) {
            assertThat(files.read(file, 1, 5)).containsExactly(2, 3);
            assertThat(files.read(file + "-gone", 0, 5)).isEmpty();
            assertThat(files.read(file, 0, 1)).containsExactly(1);
        }
    }

    private CacheFolder open() {
        return new CacheFolder(root, () -> CacheFolder.RESERVED_BYTES + room - usedBytes());
    }

    private static Stream<String> kept(CacheFolder folder, String... runs) {
        return Stream.of(runs).filter(run -> !folder.filesOf(run).isEmpty());
    }

    private long usedBytes() {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(Files::isRegularFile)
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
