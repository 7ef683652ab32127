package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import idem.cli.command.ExitCode;
import idem.verifier.OptimizingCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a copy of {@code ./idem} among JDKs that only say which they are, so that the machine's own don't matter. */
class LauncherTest {
    @TempDir
    Path root;

    @BeforeEach
    void copyTheLauncher() throws IOException {
        Files.createDirectories(root.resolve("scripts"));
        Path lib = Files.createDirectories(root.resolve("cli/target/lib"));
        Files.createFile(lib.resolve("jvm.options"));
        Files.createFile(lib.resolve("idem-cli.jar"));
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
        Files.delete(root.resolve("cli/target/lib/jvm.options"));
        Files.delete(root.resolve("cli/target/lib/idem-cli.jar"));
        Files.delete(root.resolve("cli/target/lib"));
        assertThat(refusal("")).contains("cli/target/lib is missing or incomplete; copy it");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ./idem verify a                     | false
            ./idem reference a                  | false
            ./idem simulate a                   | false
            ./idem demo                         | false
            ./idem verify a --fast              | true
            ./idem reference --fast a           | true
            ./idem run a                        | true
            IDEM_C2=on ./idem submit a          | true
            IDEM_C2=off ./idem submit a         | false
            IDEM_C2=off ./idem run a            | false
            IDEM_C2=off ./idem verify a --fast  | false
            """)
    void itChoosesTheCompiler(String line, boolean hasC2) throws Exception {
        jdk("jdks/good", "25");
        String started = launch("", line).output();
        assertThat(started).contains("/cli/target/lib/jvm.options ", "IdemCommand");
        assertThat(started.contains(OptimizingCompiler.OPTION_WITHOUT))
                .as(started)
                .isEqualTo(!hasC2);
    }

    @Test
    void aMisspelledSwitchDoesNotLeaveTheCompilerOn() throws Exception {
        jdk("jdks/good", "25");
        assertThat(launch("", "IDEM_C2=no ./idem run a"))
                .isEqualTo(new Shell(ExitCode.BAD_USAGE_OR_INPUT, "idem: IDEM_C2 must be on or off, not 'no'\n"));
    }

    /** Without them the JVM passes over every cache of classes, and says nothing. */
    @Test
    void aSubmissionKeepsCompressedReferencesOnALargeMachine() throws Exception {
        jdk("jdks/good", "25");
        String options = Stream.of(launch("", "./idem submit a").output().split(" "))
                .filter(word -> word.startsWith("-XX:"))
                .collect(Collectors.joining(" "));
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();

        assertThat(launch("", "'" + java + "' -XX:MaxRAM=200g " + options + " -Xms8m -XX:+PrintFlagsFinal -version")
                        .output())
                .containsPattern("UseCompressedOops += true");
    }

    /** The JDK tells a refused connection, or a full disk, from other failures only by the C library's words. */
    @Test
    void theSystemsErrorsAreNotTranslated() throws Exception {
        jdk("jdks/good", "25");
        Files.writeString(root.resolve("jdks/good/bin/java"), "#!/bin/sh\ncat missing\n");
        var _ = launch("", "localedef -i de_DE -f UTF-8 ./de_DE.UTF-8");
        String inGerman = "env LOCPATH=\"$PWD\" LC_ALL=de_DE.UTF-8 LANGUAGE=de ";
        assumeThat(launch("", inGerman + "cat missing").output()).contains("nicht gefunden");

        assertThat(launch("", inGerman + "./idem status").output()).contains("No such file or directory");
    }

    private String refusal(String javaHome) throws Exception {
        Shell ran = launch(javaHome);
        assertThat(ran.exitCode()).isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);
        assertThat(ran.output()).hasLineCount(1).startsWith("idem: ");
        return ran.output();
    }

    private Shell launch(String javaHome) throws Exception {
        return launch(javaHome, "./idem check 'a b'");
    }

    private Shell launch(String javaHome, String line) throws Exception {
        return Shell.run(
                root,
                Map.of("JAVA_HOME", javaHome, "IDEM_JDKS", root.resolve("jdks").toString()),
                line);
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
