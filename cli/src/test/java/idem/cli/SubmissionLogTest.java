package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SubmissionLogTest {
    @Test
    void strikingOutLeavesTheLogOpenToThoseWhoCouldWriteIt(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("submitted"), "1 " + "a".repeat(36) + "\n");
        var shared = PosixFilePermissions.fromString("rw-rw----");
        Files.setPosixFilePermissions(file, shared);
        var log = new SubmissionLog(folder);

        log.strikeOut(log.all());

        assertThat(file).content().startsWith("lost 1 ");
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(shared);
    }
}
