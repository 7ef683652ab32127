package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.command.ExitCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code ReleaseTest} builds and runs the project. */
class NewCommandTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"a/b/storms, storms", "R&D <2027>, R-D-2027", "@VERSION@, VERSION", "$, model"})
    void theJarIsNamedAfterTheFolder(String name, String jar) {
        Invocation made = Invocation.of("new", folder.resolve(name));

        assertThat(made.exitCode()).isZero();
        assertThat(made.out()).contains("idem run target/" + jar + ".jar", "scripts/install");
        assertThat(folder.resolve(name).resolve("pom.xml"))
                .content()
                .contains("<finalName>" + jar + "</finalName>")
                .doesNotContain("@", "<repositories>");
    }

    @Test
    void aFolderWithFilesIsLeftAlone() throws IOException {
        Path pom = Files.writeString(folder.resolve("pom.xml"), "mine");

        Invocation refused = Invocation.of("new", folder);

        assertThat(refused.exitCode()).isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);
        assertThat(refused.err()).contains("is not empty, so nothing was written");
        assertThat(Invocation.of("new", pom).err()).contains("a file is in the way");
        assertThat(pom).hasContent("mine");
        assertThat(folder.toFile().list()).containsExactly("pom.xml");
    }

    @Test
    void aFreshGitRepositoryCountsAsEmpty() throws IOException {
        Files.createDirectory(folder.resolve(".git"));

        assertThat(Invocation.of("new", folder).exitCode()).isZero();
        assertThat(folder.resolve(".gitignore")).content().contains("target/");
    }
}
