package idem.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two writers of one draft could truncate it under each other, and leave a result with a hole. */
class DraftLockTest {
    private static final String REFUSAL = "is fetching it";

    @TempDir
    Path folder;

    static final class OtherProcess {
        private OtherProcess() {}

        static void main(String[] arguments) throws IOException {
            DraftFile.resumable(Path.of(arguments[0]), "key").close();
        }
    }

    @Test
    void aRefusedCommandOfTheSameProcessLeavesTheDraftLocked() throws IOException {
        try (var _ = DraftFile.resumable(folder, "key")) {
            assertThatThrownBy(() -> DraftFile.resumable(folder.resolve("."), "key"))
                    .hasMessageContaining(REFUSAL);

            assertThat(outputOfOtherProcess()).contains(REFUSAL);
        }
        DraftFile.resumable(folder, "key").close();
    }

    private String outputOfOtherProcess() throws IOException {
        Process other = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        OtherProcess.class.getName(),
                        folder.toString())
                .redirectErrorStream(true)
                .start();
        return new String(other.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
}
