package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A run has the input that its submitter meant, or is refused. */
@Timeout(170)
class ChosenInputTest extends OnOneNode {
    @Test
    void aResultIsNotAlsoAFolderOfTheInput() throws IOException {
        node.idem(0, "submit", "hello");
        Files.writeString(
                Files.createDirectories(folder.resolve("in/hello.txt")).resolve("0.bin"), "");

        assertThat(node.idem(2, "submit", "hello", "--input-from=1", "--input", folder.resolve("in"))
                        .err())
                .contains("hello.txt", "a file and a folder");
    }

    @Test
    void onlyTheExampleHasASampleInput() throws IOException {
        Path jar = folder.resolve("my-catloss");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Bases", jar);

        node.idem(0, "submit", jar, "--program=Net", "--out", folder.resolve("out"));

        assertThat(folder.resolve("out.manifest")).content().doesNotContain("\ninput ");
    }

    @Test
    void theArchiveIsNoPartOfTheInput() throws IOException {
        Path archive = Files.createDirectories(folder.resolve("in/archive"));

        assertThat(node.idem(2, "submit", "hello", "--input", folder.resolve("in"), "--archive", archive)
                        .err())
                .contains("would become part of the input");
    }
}
