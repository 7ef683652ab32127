package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.samples.BadRate;
import idem.samples.Bases;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The commands as a scheduler uses them: it retries, polls, and reads JSON. */
@Timeout(240)
class ScheduledRunsTest extends OnOneNode {
    @Test
    void aRetryFollowsTheFirstRunAndTopsUpItsFolder() throws IOException {
        Path out = folder.resolve("out");
        Object[] submit = {
            "submit", "tally", "--set", "reports=3", "--key", "tonight", "--name", "Q3", "--out", out, "--json"
        };
        assertThat(idem(0, submit).out()).contains("\"run\":1,\"identity\":\"");
        List<Path> results = filesIn(out);
        String manifest = Files.readString(folder.resolve("out.manifest"));
        Files.delete(results.getFirst());

        Invocation retry = idem(0, submit);

        assertThat(retry.err()).contains("is run 1, which had that key already");
        assertThat(filesIn(out)).isEqualTo(results).hasSizeGreaterThan(1);
        assertThat(folder.resolve("out.manifest")).hasContent(manifest);
        assertThat(idem(2, "submit", "tally", "--set", "reports=4", "--key", "tonight")
                        .err())
                .contains("the key tonight belongs to run 1, which has another input");
        assertThat(idem(2, "submit", "ring", "--key", "tonight").err()).contains("another program");
        assertThat(idem(2, "submit", "hello", "--key", "").err()).contains("--key takes");
        assertThat(idem(0, "runs").out().lines().skip(1))
                .singleElement()
                .asString()
                .containsSubsequence("1", "Q3", "finished", "tonight");
    }

    @Test
    void aRunIsDeletedOnRequestOrByTheRuleUnlessItIsHeld() throws InterruptedException {
        idem(0, "submit", "hello", "--key", "tonight");
        idem(0, "submit", "hello");
        idem(0, "hold", 2, "--reason", "the audit of 2026");

        assertThat(idem(2, "delete").err()).contains("RUN");
        assertThat(idem(1, "delete", 2).err()).contains("run 2 is held (the audit of 2026)");
        assertThat(idem(0, "delete", 1).out()).startsWith("deleted run 1");
        assertThat(idem(2, "results", 1).err()).contains("run 1 has been deleted");
        assertThat(idem(0, "submit", "hello", "--key", "tonight").err())
                .contains("is run 3")
                .doesNotContain("forgotten");

        assertThat(idem(0, "retention").out()).contains("kept until they are deleted");
        assertThat(idem(2, "retention", "6m").err()).contains("such as 90d");
        assertThat(idem(0, "retention", "48h").out()).contains("2d");
        idem(0, "retention", "1s");
        while (idem(0, "runs").out().contains("tonight")) {
            Thread.sleep(100);
        }
        assertThat(idem(0, "runs").out()).contains("finished, held");
        idem(0, "results", "--out", folder.resolve("out"));

        idem(0, "retention", "off");
        idem(0, "hold", 2, "--release");
        idem(0, "delete", 2);
        assertThat(idem(0, "runs").out()).contains("no runs");
    }

    @Test
    void aKeyTellsApartTwoProgramsThatUseTheSameClasses() throws Exception {
        Path jar = jarOf(Bases.class);
        idem(0, "submit", jar, "--program", Bases.Gross.class.getName(), "--key", "tonight");

        Invocation other = idem(2, "submit", jar, "--program", Bases.Net.class.getName(), "--key", "tonight");

        assertThat(other.err()).contains("another program");
    }

    @Test
    void verifyTakesTheChosenProgramFromTheManifest() throws Exception {
        Path jar = jarOf(Bases.class);
        Path out = folder.resolve("out");
        idem(0, "submit", jar, "--program", "Net", "--detach");
        idem(0, "wait", "--out", out);

        assertThat(Files.readAllLines(folder.resolve("out.manifest"))).contains("entry " + Bases.Net.class.getName());
        assertThat(Invocation.of("verify", jar, "--out", out).out()).startsWith("identical");
        assertThat(Invocation.of("verify", jar, "--out", out, "--program", "Gross")
                        .exitCode())
                .isEqualTo(1);
    }

    @Test
    void aWiringsThrowComesWithItsStackAndCause() throws Exception {
        assertThat(idem(2, "submit", jarOf(BadRate.class)).err())
                .containsSubsequence(
                        "threw java.lang.IllegalStateException: no rate at BadRate.java:",
                        "\n    at idem.samples.BadRate.rate(BadRate.java:",
                        "\n    at idem.samples.BadRate.wire(BadRate.java:",
                        "\n  caused by java.lang.NumberFormatException")
                .doesNotContain("idem.verifier");
    }

    @Test
    void waitTellsTheRunsTimeHoweverLongItWaited() {
        idem(0, "submit", "hello", "--detach", "--key", "once");

        String first = idem(0, "wait").out();

        assertThat(first).containsPattern(", \\d{1,2}\\.\\d\\d s\\)");
        assertThat(idem(0, "wait").out()).isEqualTo(first);
        assertThat(idem(0, "submit", "hello", "--key", "once", "--json").out())
                .isEqualTo(idem(0, "wait", "--json").out());
    }

    @Test
    void aLargeFileThatChangesButKeepsItsSizeAndTimeIsSeenToChange() throws IOException {
        Path input = Files.createDirectory(folder.resolve("in"));
        Path claims = input.resolve("claims.csv");
        String rows = "region,date,note,loss\n" + ("north,2027-01-08," + "x".repeat(1000) + ",1\n").repeat(9_500);
        List<String> reports = new ArrayList<>();
        for (String loss : List.of("1", "1", "2")) {
            Files.writeString(claims, rows + "south,2027-01-08,," + loss);
            Files.setLastModifiedTime(claims, FileTime.fromMillis(0));
            Path out = folder.resolve("out-" + reports.size());

            reports.add(
                    idem(0, "submit", "rollup", "--input", input, "--out", out).err());

            assertThat(folder.resolve("cluster/input-hashes")).exists();
            assertThat(Invocation.of("verify", "rollup", "--input", input, "--out", out)
                            .out())
                    .startsWith("identical");
        }
        assertThat(reports.get(1)).contains("the cluster had the other 9");
        assertThat(reports.get(2)).contains("the cluster had the other 8");
    }

    @Test
    void waitGivesWhatSubmitWouldHave() throws IOException {
        idem(0, "submit", "tally", "--set", "reports=3", "--detach");
        idem(0, "submit", "hello", "--detach", "--priority", -1);

        assertThat(idem(0, "wait", 1, "--out", folder.resolve("out"), "--json").out())
                .contains("\"succeeded\":true", "\"run\":1,");
        assertThat(idem(0, "wait").out()).startsWith("hello is done");

        assertThat(Files.readAllLines(folder.resolve("out.manifest"))).contains("set reports=3");
        assertThat(Invocation.of("verify", "tally", "--out", folder.resolve("out"))
                        .out())
                .startsWith("identical");
        assertThat(idem(0, "runs", "--name", "hell", "--json").out())
                .contains("\"priority\":-1")
                .doesNotContain("tally");
    }

    @Test
    void aRunThatIsNotOverIsSaidNotToBe() {
        idem(0, "submit", "rally", "--set", "rounds=1000000000", "--detach");

        assertThat(idem(4, "wait", "--timeout", 0, "--json").out()).contains("\"exit_code\":4", "\"run\":1,");
        assertThat(idem(0, "results", "--out", folder.resolve("out")).err()).contains("run 1 is not over");
        assertThat(idem(0, "runs", "--phase", "queued,running").out()).contains("rally");
        idem(0, "cancel");
        assertThat(idem(0, "runs", "--phase", "queued,running").out()).startsWith("no runs");
        assertThat(idem(1, "wait", "--json").out()).contains("was cancelled", "\"run\":1,");
    }

    @Test
    void resultsTopsUpOnlyAFolderThatHasNothingButResultsOfTheRun() throws IOException {
        Path out = folder.resolve("out");
        idem(0, "submit", "tally", "--set", "reports=3", "--out", out);
        List<Path> results = filesIn(out);
        Files.delete(results.getFirst());
        Path draft = Files.writeString(out.resolve(".idem-1.part"), "left by a kill");

        assertThat(idem(0, "results", "--out", out).err()).isEmpty();

        Files.delete(draft);
        assertThat(filesIn(out)).isEqualTo(results);
        byte[] altered = Files.readAllBytes(results.getLast());
        altered[0] ^= 1;
        Files.write(results.getLast(), altered);
        assertThat(idem(2, "results", "--out", out).err())
                .contains(results.getLast().getFileName() + " is not a result of this run");
        assertThat(results.getLast()).hasBinaryContent(altered);
    }

    private Path jarOf(Class<?> sample) throws IOException, URISyntaxException {
        Path jar = folder.resolve("model.jar");
        Path classes = Path.of(
                sample.getProtectionDomain().getCodeSource().getLocation().toURI());
        Jars.pack(classes, sample.getName().replace('.', '/'), jar);
        return jar;
    }

    private Invocation idem(int exitCode, Object... words) {
        return node.idem(exitCode, words);
    }

    private static List<Path> filesIn(Path out) throws IOException {
        try (Stream<Path> files = Files.list(out)) {
            return files.sorted().toList();
        }
    }
}
