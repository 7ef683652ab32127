package idem.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.cli.command.ExitCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The manifests in {@code earlier-builds/manifests.zip} were written by the commits that name its folders. Only add to them. */
class EarlierBuildsTest {
    private static final Path FROZEN = Path.of("src/test/resources/idem/cli/earlier-builds");
    private static final String RELEASED = "b6d3a6d5";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"1aa4a72", "05ca3aed", "42b8b8a4", RELEASED})
    void anExactRepeatOfAJarIsIdenticalWithANote(String build) throws IOException {
        Invocation verify = verifyJar(frozen(build, "succeeded"), 0, 0);
        assertThat(verify.exitCode()).as(verify.out()).isZero();
        assertThat(verify.out()).startsWith("identical");
        assertThat(verify.err()).contains("note: the run used an earlier build of Idem; this is Idem ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1aa4a72", "05ca3aed", "42b8b8a4", RELEASED})
    void soIsOneThatFailedHoweverItsBuildListedThat(String build) throws IOException {
        assertThat(verifyJar(frozen(build, "long-message"), 2, 11_000).out())
                .startsWith("identical")
                .contains("fails in the same way");
        assertThat(verifyJar(frozen(build, "many-halts"), 10_005, 3).out()).startsWith("identical");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1aa4a72", "05ca3aed", "42b8b8a4", RELEASED})
    void anExampleIsConfirmed(String build) throws IOException {
        Invocation verify = verify("hello", frozen(build, "hello"));
        assertThat(verify.exitCode()).as(verify.out()).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "result \\w, result x",
        "receipt \\w, receipt x",
        "object 20 \\w+, object 20 0",
        "Exception: x, Exception: y",
        "halted in start, halted in stop",
        "trouble .*\\n, ''",
        "program \\w, program x"
    })
    void anEarlierBuildExcusesNoAlteredLine(String pattern, String replacement) throws IOException {
        String manifest = frozen("1aa4a72", "long-message");
        String altered = manifest.replaceFirst(pattern, replacement);
        assertThat(altered).isNotEqualTo(manifest);
        assertThat(verifyJar(altered, 2, 11_000).exitCode()).isEqualTo(ExitCode.RUN_FAILED);
    }

    @Test
    void anExampleThatHasChangedIsJudgedByItsInputAndResults() throws IOException {
        // As if it had been written with one more object.
        String manifest = frozen(RELEASED, "hello")
                .replaceFirst("(program \\w+) \\w+", "$1 0")
                .replaceFirst("receipt \\w+", "receipt 0")
                .replace("\nend", "\nobject 1 0 0000 gone\nend");
        assertThat(verify("hello", manifest).exitCode()).isOne();
        Invocation verify = verifyChanged("hello", manifest);
        assertThat(verify.exitCode()).as(verify.out()).isZero();
        assertThat(verify.out()).startsWith("same results: the example hello has changed since the run");

        assertThat(verifyChanged("hello", manifest.replaceFirst("result \\w+", "result 0"))
                        .out())
                .contains("in the reference's run differs", "different: ");
        assertThat(verifyChanged("hello", manifest.replace("\nchildren", "\ntrouble gone halted\nchildren"))
                        .out())
                .contains("the run failed, but the reference's succeeds", "different: ");
        assertThat(verifyChanged("rally", manifest).out()).contains("the program rally is not the hello");
    }

    @Test
    @OpenBug(name = "verify-refuses-old-sound-runs", symptom = "though it gives every result the same bytes")
    void aPipelineOfTheLastReleaseIsConfirmed() throws IOException {
        Invocation verify =
                Invocation.of("verify", FROZEN.resolve("piped.jar"), "--manifest", write(frozen("cc2d95a9", "piped")));

        assertThat(verify.exitCode()).as(verify.out()).isZero();
    }

    @Test
    void aManifestNamesTheVersionAndTheTimeZones() throws IOException {
        Invocation.of("reference", "hello", "--out", folder.resolve("out"));
        assertThat(folder.resolve("out.manifest"))
                .content()
                .containsPattern("\nidem [\\d.]+\\+\\p{XDigit}{12} on JDK [\\d.]+ with time zones 20\\d\\d[a-z]-");
    }

    private static String frozen(String build, String run) throws IOException {
        try (var zip = new ZipFile(FROZEN.resolve("manifests.zip").toFile())) {
            return new String(
                    zip.getInputStream(zip.getEntry(build + "/" + run + ".manifest"))
                            .readAllBytes(),
                    UTF_8);
        }
    }

    private Invocation verifyJar(String manifest, int halts, int chars) throws IOException {
        return Invocation.of(
                "verify",
                FROZEN.resolve("archived.jar"),
                "--manifest",
                write(manifest),
                "--set",
                "halts=" + halts,
                "--set",
                "chars=" + chars);
    }

    private Invocation verify(String example, String manifest) throws IOException {
        return Invocation.of("verify", example, "--manifest", write(manifest));
    }

    private Invocation verifyChanged(String example, String manifest) throws IOException {
        return Invocation.of("verify", example, "--manifest", write(manifest), "--allow-changed-example");
    }

    private Path write(String manifest) throws IOException {
        return Files.writeString(folder.resolve("manifest"), manifest);
    }
}
