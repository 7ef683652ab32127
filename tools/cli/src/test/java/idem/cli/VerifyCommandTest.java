package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.cli.command.ExitCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerifyCommandTest {
    @TempDir
    Path folder;

    private Path jar;
    private Path input;
    private Path out;
    private Path manifest;

    @BeforeEach
    void recordARun() throws IOException {
        jar = folder.resolve("pipeline.jar");
        input = Files.createDirectory(folder.resolve("input"));
        out = folder.resolve("out");
        manifest = folder.resolve("out.manifest");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Pipeline", jar);
        Files.writeString(input.resolve("start.csv"), "n\n0\n");
        writeNumbers(0, 0);
        assertThat(reference(out).exitCode()).isZero();
    }

    @Test
    void anUntouchedRunIsIdenticalWithOrWithoutItsResults() {
        assertThat(out.toFile().list()).containsExactly("sum.txt");
        assertThat(verify().exitCode()).isZero();
        assertThat(verify().out()).startsWith("identical");
        assertThat(Invocation.of("verify", jar, "--input", input, "--manifest", manifest, "--json")
                        .out())
                .startsWith("{\"identical\":true,\"complete\":true");
    }

    @Test
    void aClusterWritesTheReferencesManifestAndTheRunsIdentity() throws IOException {
        Path other = folder.resolve("records/cluster.txt");
        Invocation run = Invocation.of(
                "run", jar, "--input", input, "--out", folder.resolve("far"), "--manifest", other, "--nodes", 2);
        assertThat(run.exitCode()).as(run.err()).isZero();
        assertThat(Files.readAllLines(other).get(1)).matches("run [0-9a-f-]{36} spot-checks");
        assertThat(Files.readString(other).replaceFirst("\nrun .*", "")).isEqualTo(Files.readString(manifest));
    }

    @Test
    void resultsThatAreAlteredAddedOrRemovedAreNamed() throws IOException {
        Files.writeString(out.resolve("sum.txt"), "10101");
        Files.writeString(out.resolve("extra.txt"), "");
        assertThat(differences())
                .contains("result sum.txt in " + out + " differs", "extra.txt in " + out + " is not in the manifest");
        Files.delete(out.resolve("sum.txt"));
        assertThat(differences()).contains("result sum.txt is missing from " + out);
    }

    @Test
    void aResultForgedAlongWithItsHashIsCaughtByTheReference() throws IOException {
        Files.writeString(out.resolve("sum.txt"), "");
        edit("result \\w+", "result e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855");
        assertThat(differences()).startsWith("result sum.txt in the reference's run differs from the manifest");
    }

    @ParameterizedTest
    @CsvSource({
        "1, request 1",
        "7, request 7",
        "9, one of requests 9 to 10",
        "70, one of requests 65 to 80",
        "100, one of requests 97 to 100"
    })
    void aChangedRequestIsFoundAtTheObjectUpstream(int changed, String where) throws IOException {
        writeNumbers(changed, 999);
        assertThat(differences())
                .contains("input file numbers.csv in the input differs")
                .contains("the first object that differs is the\\doubler, at " + where + " (")
                .contains(": take from source", "other objects that differ: 1, all downstream");
    }

    @Test
    @OpenBug(name = "verify-cannot-locate-some-differences", symptom = "the child that differs")
    void aDifferenceAmongChildrenIsLocatedToo() throws IOException {
        jar = folder.resolve("brood.jar");
        out = folder.resolve("brood");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Brood", jar);
        Files.writeString(input.resolve("bytes"), "abc");
        assertThat(reference(out).exitCode()).isZero();
        Files.writeString(input.resolve("bytes"), "aBc");

        assertThat(differences())
                .contains("the histories of children differ")
                .as("the child that differs")
                .contains("parent/1");
    }

    @Test
    void aChangedReplyIsBlamedOnTheRequestThatArrivedTheSame() throws IOException {
        Files.writeString(input.resolve("start.csv"), "n\n1\n");
        assertThat(differences())
                .contains("is sum, at one of requests 1 to 2", "request 1: add from the\\doubler arrived the same");
    }

    @Test
    void aRunThatFailsIsIdenticalOnlyToOneThatFailsInTheSameWay() throws IOException {
        writeNumbers(5, -1);
        assertThat(differences())
                .contains("failure or wait number 1 is absent in the manifest")
                .contains("the\\doubler, at request 5 (it served 100 in the manifest, and 5 on the reference)");
        out = folder.resolve("failed");
        Invocation failed = reference(out);
        assertThat(failed.exitCode()).isEqualTo(ExitCode.RUN_FAILED);
        assertThat(failed.err()).contains("in the\\doubler, request 5: take from source", "at idem.samples.Pipeline.");
        assertThat(folder.resolve("failed.manifest")).content().doesNotContain("idem.samples.Pipeline");
        assertThat(verify().out()).startsWith("identical").contains("fails in the same way");
    }

    @ParameterizedTest
    @CsvSource({
        "receipt \\w, receipt x, the receipt is x",
        "object 101 \\w+, object 101 0, 'the first object that differs is sum'",
        "object 1 (\\w+) \\w+, object 1 $1 -, 'the first object that differs is source, at request 1 '",
        "object 100, object 99, the first object that differs is the",
        "object 1 .*\\n, '', object number 3 is absent in the manifest",
        "children 0, children 1, the histories of children differ",
        "program \\w+, program 0, although its classes are the same",
        "program (\\w+) \\w+, program $1 0, the classes of pipeline.jar are not those",
        "result .*\\n, '', result sum.txt in the reference's run is not in the manifest",
    })
    void everyAlteredLineOfTheManifestIsNoticed(String pattern, String replacement, String said) throws IOException {
        edit(pattern, replacement);
        assertThat(differences()).contains(said);
    }

    @Test
    void anotherProgramIsNotTheRecordedOne() {
        assertThat(Invocation.of("verify", "hello", "--input", input, "--out", out)
                        .out())
                .contains("the program hello is not the pipeline.jar", "object number 1 is \"sum\"");
    }

    @Test
    void theRecordOfAnUnfinishedRunVouchesOnlyForItsResults() throws IOException {
        edit("(?s)receipt .*", "end\n");
        assertThat(differences()).contains("--allow-incomplete");
        assertThat(verify("--allow-incomplete").out()).startsWith("incomplete").contains("the run had not finished");
        edit("result \\w", "result x");
        assertThat(differences("--allow-incomplete")).contains("sum.txt in the reference's run differs");
    }

    @ParameterizedTest
    @CsvSource({"(?s)object 1 .*, ''", "object 101, object many", "(result .*\\n), $1$1", "(?s).+, {}"})
    void aDamagedManifestIsOneLineWithItsPlace(String pattern, String replacement) throws IOException {
        edit(pattern, replacement);
        Invocation verify = verify();
        assertThat(verify.exitCode()).isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);
        assertThat(verify.err()).hasLineCount(1).containsPattern("out.manifest:\\d+: ");
    }

    @Test
    void aManifestGoesNeitherAmongTheResultsNorOverAnotherFile() {
        Path fresh = folder.resolve("fresh");
        for (Path place : new Path[] {fresh.resolve("manifest"), jar, input}) {
            Invocation run = Invocation.of("reference", "hello", "--out", fresh, "--manifest", place);
            assertThat(run.exitCode()).isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);
            assertThat(run.err()).hasLineCount(1);
        }
    }

    private Invocation reference(Path results) {
        return Invocation.of("reference", jar, "--input", input, "--out", results);
    }

    private Invocation verify(String... options) {
        return Invocation.of(Stream.concat(Stream.of("verify", jar, "--input", input, "--out", out), Stream.of(options))
                .toArray());
    }

    private String differences(String... options) {
        Invocation verify = verify(options);
        assertThat(verify.exitCode()).as(verify.out() + verify.err()).isEqualTo(ExitCode.RUN_FAILED);
        assertThat(verify.out().lines().toList().getLast()).startsWith("different");
        return verify.out();
    }

    private void edit(String pattern, String replacement) throws IOException {
        Files.writeString(manifest, Files.readString(manifest).replaceFirst(pattern, replacement));
    }

    /** Writes 1 to 100, with {@code value} in place of {@code changed}. */
    private void writeNumbers(int changed, int value) throws IOException {
        Files.writeString(
                input.resolve("numbers.csv"),
                IntStream.rangeClosed(1, 100)
                        .mapToObj(n -> (n == changed ? value : n) + "\n")
                        .collect(Collectors.joining("", "n\n", "")));
    }
}
