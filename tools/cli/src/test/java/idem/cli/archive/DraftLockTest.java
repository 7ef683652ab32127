package idem.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two writers of one draft could truncate it under each other, and leave a result with a hole. */
class DraftLockTest {
    @TempDir
    Path folder;

    static final class OtherProcess {
        private OtherProcess() {}

        static void main(String[] arguments) throws IOException {
            System.out.print("found " + overwrite(Path.of(arguments[0])));
        }
    }

    /** The paths of all its drafts would take twice its heap. */
    static final class LongLived {
        private LongLived() {}

        static void main(String[] arguments) throws IOException {
            Path deep = Files.createDirectories(Path.of(arguments[0], ("d".repeat(199) + "/").repeat(4)));
            for (int result = 0; result < 40_000; result++) {
                DraftFile.in(deep).close();
            }
            DraftFile.in(Path.of(arguments[0])).write(new byte[1]);
            System.out.print("done");
        }
    }

    @Test
    void aProcessKeepsNothingOfClosedDraftsAndDeletesAnOpenOneAsItExits() throws IOException {
        assertThat(outputOf(LongLived.class)).isEqualTo("done");
        assertThat(folder.toFile().list()).noneMatch(DraftFile::isDraft);
    }

    @Test
    void aSecondCommandOfAnyProcessGetsADraftOfItsOwn() throws IOException {
        try (var first = DraftFile.resumable(folder, "key")) {
            first.write(new byte[10_000]);

            assertThat(overwrite(folder.resolve("."))).isZero();
            assertThat(outputOf(OtherProcess.class)).isEqualTo("found 0");
        }
        assertThat(folder.toFile().list()).hasSize(1);
        assertThat(overwrite(folder)).isEqualTo(10_000);
    }

    /** Returns how many bytes the draft had. */
    private static int overwrite(Path folder) throws IOException {
        try (var draft = DraftFile.resumable(folder, "key")) {
            int found = draft.read(1 << 20).length;
            draft.keepOnly(0);
            draft.write(new byte[1]);
            return found;
        }
    }

    private String outputOf(Class<?> main) throws IOException {
        Process other = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx16m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        main.getName(),
                        folder.toString())
                .redirectErrorStream(true)
                .start();
        return new String(other.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
}
