package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a copy of {@code ./idem} among JDKs that only say which they are, so that the machine's own don't matter. */
class LauncherTest {
    @TempDir
    Path root;

    @BeforeEach
    void copyTheLauncher() throws IOException {
        Files.createDirectories(root.resolve("scripts"));
        Files.createDirectories(root.resolve("cli/target/lib"));
        for (String script : new String[] {"idem", "scripts/find-jdk", "scripts/mvn"}) {
            Files.copy(Path.of("../..", script), root.resolve(script), StandardCopyOption.COPY_ATTRIBUTES);
        }
        jdk("elsewhere/old", "17.0.9");
    }

    @Test
    void withoutAJdk25ItSaysWhatToInstall() throws Exception {
        jdk("jdks/future", "250");
        assertThat(refusal("")).contains("no JDK 25 found; install one");
    }

    @Test
    void aWrongJavaHomeIsNamed() throws Exception {
        assertThat(refusal("elsewhere/old")).contains("JAVA_HOME is elsewhere/old");
        assertThat(refusal("nowhere")).contains("JAVA_HOME is nowhere");
    }

    @Test
    void aWrongJavaHomeIsPassedOverAndARightOneIsPreferred() throws Exception {
        jdk("jdks/with space", "25.0.1");
        jdk("elsewhere/chosen", "25");
        assertThat(launch("elsewhere/old").output()).startsWith("25.0.1 ").endsWith("IdemCommand check a b\n");
        assertThat(launch("elsewhere/chosen").output()).startsWith("25 ");
    }

    @Test
    void aCopyWithoutItsJarsSaysWhereToGetThem() throws Exception {
        jdk("jdks/good", "25");
        Files.delete(root.resolve("cli/target/lib"));
        assertThat(refusal("")).contains("cli/target/lib is missing; copy it");
    }

    private String refusal(String javaHome) throws Exception {
        Shell ran = launch(javaHome);
        assertThat(ran.exitCode()).isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);
        assertThat(ran.output()).hasLineCount(1).startsWith("idem: ");
        return ran.output();
    }

    private Shell launch(String javaHome) throws Exception {
        return Shell.run(
                root,
                Map.of("JAVA_HOME", javaHome, "IDEM_JDKS", root.resolve("jdks").toString()),
                "./idem check 'a b'");
    }

    private void jdk(String home, String version) throws IOException {
        Path bin = Files.createDirectories(root.resolve(home).resolve("bin"));
        Files.writeString(bin.resolveSibling("release"), "JAVA_VERSION=\"" + version + "\"\n");
        for (String tool : new String[] {"java", "javac"}) {
            Files.writeString(bin.resolve(tool), "#!/bin/sh\necho " + version + " \"$@\"\n");
            assertThat(bin.resolve(tool).toFile().setExecutable(true)).isTrue();
        }
    }
}
