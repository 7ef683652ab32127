package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.command.ExitCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DifferingReplyTest {
    @TempDir
    Path folder;

    @Test
    void theObjectThatRepliedIsNamedAndNotItsCaller() throws IOException {
        assertThat(verify(1, "3,20"))
                .contains("the first object that differs is contract-1, at request 1 ")
                .contains("loss from portfolio arrived the same, but its reply or what it published differs")
                .contains("other objects that differ: 1, all downstream of this one");
    }

    @Test
    void aReplyIsFollowedToTheFirstObjectThatGaveOne() throws IOException {
        assertThat(verify(1, "2,21"))
                .contains("the first object that differs is curve-1, at request 1 ")
                .contains("other objects that differ: 2, all downstream of this one");
    }

    @Test
    void whereTheRecordCannotTellARequestFromAReplyBothObjectsAreNamed() throws IOException {
        assertThat(verify(50, "2,21"))
                .contains("the first object that differs is contract-1, at one of requests 1 to 2 ")
                .containsSubsequence(
                        "can't rule out that the difference began at", "curve-1, at one of requests 1 to 2")
                .doesNotContain("all downstream");
    }

    /** Records a run in which the second contract's share and loss are 2 and 20, and verifies it with others. */
    private String verify(int years, String changed) throws IOException {
        Path jar = folder.resolve("gather.jar");
        Path input = Files.createDirectory(folder.resolve("input"));
        Path out = folder.resolve("out");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Gather", jar);
        String rows = "share,loss,years\n1,10,1\nSECOND,1\n1,30," + years + "\n";
        Files.writeString(input.resolve("contracts.csv"), rows.replace("SECOND", "2,20"));
        assertThat(Invocation.of("reference", jar, "--input", input, "--out", out)
                        .exitCode())
                .isZero();
        Files.writeString(input.resolve("contracts.csv"), rows.replace("SECOND", changed));
        Invocation verify = Invocation.of("verify", jar, "--input", input, "--out", out);
        assertThat(verify.exitCode()).isEqualTo(ExitCode.RUN_FAILED);
        return verify.out();
    }
}
