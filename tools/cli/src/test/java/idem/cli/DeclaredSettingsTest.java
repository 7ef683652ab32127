package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.command.ExitCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeclaredSettingsTest {
    @TempDir
    Path folder;

    @BeforeEach
    void pack() throws IOException {
        Jars.pack(Path.of("target/test-classes"), "com/example/slips/", folder.resolve("slips.jar"));
        Files.createDirectory(folder.resolve("in"));
    }

    @Test
    void withoutAFileEachHasItsDefault() {
        assertThat(run("Declared").exitCode()).isZero();
        assertThat(folder.resolve("out/out.txt")).hasContent("[1.0, 10, 1, false, wind]");
    }

    @Test
    void rowsAndOptionsReplaceTheDefaults() throws IOException {
        save("Key;Value\r\nseverity;1,5\r\n peril ; hail \r\nyears;3\r\n");

        assertThat(run("Declared", "--set=years=4", "--set=seed=5000000000", "--set=net=true")
                        .err())
                .doesNotContain("warning");
        assertThat(folder.resolve("out/out.txt")).hasContent("[1.5, 4, 5000000000, true, hail]");
    }

    @Test
    void aMisspeltKeyARepeatedOneAndAWrongValueAreRefused() throws IOException {
        assertRefused(
                run("Declared", "--set=severty=2"), "one of net, peril, seed, severity, years", "--set severty=2: ");
        assertRefused(run("Declared", "--set=years=1.5"), "--set years=1.5: value");
        save("key,value\nperil,\"hail\nand wind\"\n");
        assertRefused(run("Declared", "--set=years=2", "--set=severty=2"), "--set severty=2: key");
        save("key,value\nyears,1\nyears,2\n");
        assertRefused(run("Declared"), "settings.csv:3", "years is set twice");
        assertRefused(run("Declared", "--set=seed=2"), "settings.csv:3", "years is set twice");
    }

    @Test
    void anotherProgramsUserIsWarnedOfAnAddedRow() throws IOException {
        save("key,value\nseverity,1\n");
        Invocation run = run("Undeclared", "--set=severity=2", "--set=severty=2", "--set=csv.decimal_mark=point");

        assertThat(run.exitCode()).isZero();
        assertThat(run.err()).contains("warning: --set adds severty to settings.csv");
    }

    @Test
    void theExamplesDeclareTheirs() {
        assertThat(Invocation.of("check", "stencil", "--set=width=4").err()).isEmpty();
    }

    private static void assertRefused(Invocation run, String... words) {
        assertThat(run.exitCode()).isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);
        assertThat(run.err()).contains(words);
    }

    private void save(String settings) throws IOException {
        Files.writeString(folder.resolve("in/settings.csv"), settings);
    }

    private Invocation run(String program, String... options) {
        return Invocation.of(Stream.concat(
                        Stream.of(
                                "reference",
                                folder.resolve("slips.jar"),
                                "--program",
                                program,
                                "--input",
                                folder.resolve("in"),
                                "--out",
                                folder.resolve("out")),
                        Stream.of(options))
                .toArray());
    }
}
