package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.command.ExitCode;
import idem.cli.manifest.ManifestOption;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a command writes down, and what {@code verify} says of it, is so. None of this needs a cluster. */
@Timeout(120)
class TrueRecordsTest {
    @TempDir
    Path folder;

    private Path jar;
    private Path input;
    private Path out;
    private int limitS = 60;

    @BeforeEach
    void packTheProgram() throws IOException {
        jar = folder.resolve("echo.jar");
        input = Files.createDirectory(folder.resolve("input"));
        out = folder.resolve("out");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Echo", jar);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theManifestHasTheHashOfTheBytesThatTheWiringRead() throws IOException {
        Files.createSymbolicLink(input.resolve("rates.csv"), Path.of("/proc/sys/kernel/random/uuid"));
        assertThat(echo("reference").exitCode()).isZero();
        var manifest = new ManifestOption().load(out).manifest();
        assertThat(manifest.provenance().inputs().get("rates.csv"))
                .isEqualTo(manifest.results().get("echo.txt"));

        Invocation verify = echo("verify");
        assertThat(verify.out()).contains("input file rates.csv in the input differs from the manifest");
        assertThat(verify.exitCode()).isEqualTo(ExitCode.RUN_FAILED);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void anInputsNameIsTheSameInAnyLocale() throws Exception {
        Files.writeString(Path.of(URI.create(input.toUri() + "z%C3%BCrich.csv")), "40");
        Shell ran = inAProcess("LC_ALL=C idem reference echo.jar --input input --out out");
        assertThat(ran.exitCode()).as(ran.output()).isZero();
        assertThat(Files.readString(out.resolve("name.txt"))).isEqualTo("z\u00fcrich.csv");
    }

    @Test
    void aFileThatTheProgramDoesNotReadNeedNotFitInTheHeap() throws Exception {
        Files.writeString(input.resolve("rates.csv"), "40");
        try (var unread = new RandomAccessFile(input.resolve("unread").toFile(), "rw")) {
            unread.setLength(100 << 20);
        }
        Shell ran = inAProcess("JAVA_TOOL_OPTIONS=-Xmx80m idem reference echo.jar --input input --out out");
        assertThat(ran.exitCode()).as(ran.output()).isZero();
        assertThat(new ManifestOption().load(out).manifest().provenance().inputs())
                .containsEntry("unread", "20492a4d0d84f8beb1767f6616229f85d44c2827b64bdbfb260ee12fa1109e0e");
    }

    @Test
    void nothingThatARunWritesMayBecomeItsInput() throws IOException {
        Files.writeString(input.resolve("rates.csv"), "40");
        Path linked = Files.createDirectory(folder.resolve("linked"));
        Files.createSymbolicLink(input.resolve("more"), linked);
        for (List<Object> options : List.<List<Object>>of(
                List.of("--out", input.resolve("a/b")),
                List.of("--out", linked.resolve("out")),
                List.of("--out", out, "--manifest", input.resolve("record")))) {
            Invocation run =
                    Invocation.of(Stream.concat(Stream.of("reference", jar, "--input", input), options.stream())
                            .toArray());
            assertThat(run.err()).contains("would become part of the input");
            assertThat(run.exitCode()).isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);
        }
        assertThat(input.toFile().list()).containsExactlyInAnyOrder("rates.csv", "more");
    }

    @Test
    void aManifestCanGoIntoAPipe() throws Exception {
        Shell ran = inAProcess("idem reference hello --out out --manifest /dev/stdout | cat");
        assertThat(ran.output()).startsWith("idem-manifest 2").contains("hello is done");
    }

    @Test
    void aManifestThatIsRedirectedWithTheSummaryStaysWhole() throws Exception {
        Shell ran = inAProcess("idem reference hello --out out --manifest /dev/stdout >both && cat both");
        assertThat(ran.output()).startsWith("idem-manifest 2").contains("\nend\nhello is done");
    }

    @Test
    void aManifestThatIsRedirectedWithTheErrorsStaysWhole() throws Exception {
        Files.writeString(input.resolve("halt"), "");
        inAProcess("idem reference echo.jar --input input --out out --manifest /dev/stderr 2>both");
        assertThat(folder.resolve("both")).content().containsSubsequence("idem-manifest 2", "\nend\n", "halted");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void anAnswerThatCanNotBeWrittenIsAFailure() throws Exception {
        Shell ran = inAProcess("idem reference hello --out out >/dev/full");
        assertThat(ran.output()).contains("can't write to standard output").hasLineCount(1);
        assertThat(ran.exitCode()).isOne();
    }

    @Test
    void anEarlierManifestDoesNotStayBesideTheResultsOfARunThatStops() throws IOException {
        Path earlier = Files.writeString(folder.resolve("out.manifest"), "idem-manifest 1\n");
        Files.writeString(input.resolve("overflow"), "");
        assertThat(echo("reference").exitCode()).isOne();
        assertThat(out.resolve("echo.txt")).exists();
        assertThat(earlier).doesNotExist();
    }

    @Test
    void aManifestCanNotWriteTheVerdict() throws IOException {
        Files.writeString(input.resolve("halt"), "");
        assertThat(echo("reference").err()).contains("told to? halt");
        String forgery = "\\\\u001b[2J\\\\u000aidentical";
        editManifest("(?m)^(program \\w+ )\\w+ .*", "$10 echo" + forgery);
        editManifest("(?m)^(jdk|result|trouble|object) .*", "$0" + forgery);
        Invocation verify = echo("verify");
        assertThat(verify.exitCode()).isOne();
        assertThat(verify.out() + verify.err()).doesNotContain("\u001b", "\nidentical");
    }

    @Test
    void theSavedResultsOfARunThatWasStoppedByAnErrorAreConfirmed() throws IOException {
        Path file = Files.writeString(input.resolve("overflow"), "");
        assertThat(echo("reference").exitCode()).isOne();
        // The reference writes no manifest when it is abandoned, so this is made from that of a run that ends.
        Files.move(file, input.resolve("calm"));
        assertThat(Invocation.of(
                                "reference",
                                jar,
                                "--input",
                                input,
                                "--out",
                                folder.resolve("calm"),
                                "--manifest",
                                folder.resolve("out.manifest"))
                        .exitCode())
                .isZero();
        Files.move(input.resolve("calm"), file);
        Files.delete(out.resolve("name.txt"));
        editManifest("(?s)result \\w+ name.txt.*", "end\n");
        editManifest("calm", "overflow");

        assertThat(echo("verify").exitCode()).isOne();
        Invocation verify = Invocation.of("verify", jar, "--input", input, "--out", out, "--allow-incomplete");
        assertThat(verify.exitCode()).as(verify.out() + verify.err()).isZero();
        assertThat(verify.out()).startsWith("incomplete").doesNotContain("identical");
        assertThat(Invocation.of("verify", jar, "--input", input, "--out", out, "--complete")
                        .exitCode())
                .isOne();
    }

    @Test
    void soAreThoseOfOneWithMoreEndlessObjectsThanThereAreCores() throws Exception {
        assertThat(verifyStopped("spin", "-XX:ActiveProcessorCount=2")).contains("the reference confirms");
    }

    @Test
    void slowObjectsAreNotAllRunAtOnceIfTheyWouldFillTheHeap() throws Exception {
        assertThat(verifyStopped("toil", "-XX:ActiveProcessorCount=1 -XX:+UseG1GC -Xmx80m"))
                .contains("the reference confirms");
    }

    @Test
    void norAreThoseThatTakeTheirMemoryLate() throws Exception {
        assertThat(verifyStopped("ponder", "-XX:ActiveProcessorCount=1 -XX:+UseG1GC -Xmx80m"))
                .as("what verify said")
                .contains("the reference confirms");
    }

    @Test
    @Timeout(240)
    void theCheckIsRepeatedWithFewerAtOnceIfTheResultsNeedThose() throws Exception {
        packTheCrowd();
        limitS = 170;
        assertThat(verifyStopped("ponder", "-XX:ActiveProcessorCount=1 -XX:+UseG1GC -Xmx80m"))
                .contains("the reference confirms");
    }

    @Test
    void anEndlessObjectThatHoldsMuchOfTheHeapKeepsNoOtherWaiting() throws Exception {
        packTheCrowd();
        assertThat(verifyStopped("hoard", "-XX:ActiveProcessorCount=1 -XX:+UseG1GC -Xmx160m"))
                .contains("the reference confirms");
    }

    @Test
    void norDoesAnotherObjectsOverflowEndTheCheck() throws Exception {
        packTheCrowd();
        assertThat(verifyStopped("overflow", "-XX:ActiveProcessorCount=1")).contains("the reference confirms");
    }

    @Test
    void aQueueIsWidenedThoughTheRunNeverStandsStill() throws Exception {
        packTheCrowd();
        assertThat(verifyStopped("flood", "-XX:ActiveProcessorCount=4 -Xmx80m")).contains("the reference confirms");
    }

    @Test
    void theCheckEndsIfTheResultsNeedTheObjectThatOverflowed() throws Exception {
        packTheCrowd();
        assertThat(verifyStopped("needed", "-XX:ActiveProcessorCount=2"))
                .as("the verdict")
                .containsPattern("(?m)^idem: the run was abandoned");
    }

    @ParameterizedTest
    @CsvSource({
        "reply, diver",
        "request, diver",
        "merge, diver",
        "forward, diver",
        "task, voice",
        "child, voice/0",
        "heap, diver"
    })
    void orIfTheirPublisherWaitsForIt(String way, String culprit) throws Exception {
        pack("Dependents");
        assertThat(verifyStopped(way, "-XX:ActiveProcessorCount=4 -Xmx80m"))
                .containsPattern("(?m)^idem: the run was abandoned in " + culprit + ": java.lang.");
    }

    @Test
    void aPublisherIsNotHeldBackByAReceiverThatWaitsForIt() throws Exception {
        pack("Dependents");
        assertThat(verifyStopped("room", "-XX:ActiveProcessorCount=4 -Xmx80m")).contains("the reference confirms");
    }

    @Test
    void norByWayOfOthers() throws Exception {
        pack("Dependents");
        assertThat(verifyStopped("chain", "-XX:ActiveProcessorCount=4 -Xmx80m")).contains("the reference confirms");
    }

    @Test
    @Timeout(240)
    void aSenderThatNoResultNeedsStaysHeldBack() throws Exception {
        limitS = 170;
        pack("Dependents");
        assertThat(verifyStopped("bystander", "-XX:ActiveProcessorCount=4 -Xmx80m"))
                .contains("the reference confirms")
                .doesNotContain("OutOfMemoryError");
    }

    @Test
    void anExampleIsKnownByItsName() throws IOException {
        assertThat(Invocation.of("reference", "hello", "--out", out).exitCode()).isZero();
        editManifest("(?m)^(program .*)hello$", "$1catloss");
        Invocation verify = Invocation.of("verify", "hello", "--out", out);
        assertThat(verify.out()).contains("the program hello is not the catloss in the manifest");
        assertThat(verify.exitCode()).isOne();
    }

    @Test
    void aJarMayBeRenamed() throws IOException {
        Files.writeString(input.resolve("calm"), "");
        assertThat(echo("reference").exitCode()).isZero();
        jar = Files.move(jar, folder.resolve("other.jar"));
        Invocation verify = echo("verify");
        assertThat(verify.err()).contains("note: the manifest calls the program echo.jar");
        assertThat(verify.exitCode()).isZero();
    }

    @Test
    void aRecordFromWhichEveryResultIsWithheldIsNotConfirmed() throws IOException {
        Files.writeString(input.resolve("rates.csv"), "40");
        assertThat(echo("reference").exitCode()).isZero();
        editManifest("(?s)result .*", "end\n");
        Invocation verify = Invocation.of("verify", jar, "--input", input, "--manifest", out + ".manifest");
        assertThat(verify.out()).contains("nothing to confirm");
        assertThat(verify.exitCode()).isOne();
    }

    /** Verifies the record of a run that was stopped after one result. It is made from that of a run that ends. */
    private String verifyStopped(String mode, String javaOptions) throws IOException, InterruptedException {
        Path file = Files.writeString(input.resolve("calm"), "");
        assertThat(echo("reference").exitCode()).isZero();
        Files.move(file, input.resolve(mode));
        Files.delete(out.resolve("name.txt"));
        editManifest("(?s)result \\w+ name.txt.*", "end\n");
        editManifest("calm", mode);
        return inAProcess("JAVA_TOOL_OPTIONS='" + javaOptions
                        + "' idem verify echo.jar --input input --out out --allow-incomplete")
                .output();
    }

    private void packTheCrowd() throws IOException {
        pack("Crowd");
    }

    private void pack(String sample) throws IOException {
        Files.delete(jar);
        Jars.pack(Path.of("target/test-classes"), "idem/samples/" + sample, jar);
    }

    private Invocation echo(String command) {
        return Invocation.of(command, jar, "--input", input, "--out", out);
    }

    private void editManifest(String pattern, String replacement) throws IOException {
        Path manifest = folder.resolve("out.manifest");
        Files.writeString(manifest, Files.readString(manifest).replaceAll(pattern, replacement));
    }

    private Shell inAProcess(String line) throws IOException, InterruptedException {
        return Shell.run(
                folder,
                Map.of("CLASSPATH", System.getProperty("java.class.path"), "JDK", System.getProperty("java.home")),
                "idem() { timeout " + limitS
                        + " \"$JDK/bin/java\" -Xss8m -XX:-OmitStackTraceInFastThrow idem.cli.IdemCommand \"$@\"; }; "
                        + line);
    }
}
