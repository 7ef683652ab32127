package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cli.manifest.InputHasher;
import idem.cluster.store.Folders;
import idem.cluster.transport.Sha256;
import idem.examples.rollup.Rollup;
import idem.reference.Rehearsal;
import idem.verifier.FolderInput;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every command holds an input to its {@code SHA256SUMS}. */
@Timeout(170)
class SummedInputTest {
    private static final String PART = "claims/part-0.csv";
    private static final String CLAIMS = "region,date,loss\nnorth,2027-01-01,5000\n";
    private static final String DAMAGED = PART + ": has another SHA-256";

    @TempDir
    Path folder;

    private Path input;

    @BeforeEach
    void writeInput() throws IOException {
        input = folder.resolve("in");
        write(PART, CLAIMS);
        write("settings.csv", "key,value\nreaders,2\n");
        sum(input);
    }

    @Test
    void aFileThatIsCutShortIsRefusedBeforeAnythingRuns() throws IOException {
        write(PART, CLAIMS.substring(0, CLAIMS.length() - 2));

        for (String command : List.of("check", "simulate")) {
            assertThat(idem(2, command, "rollup", "--input", input)).contains(DAMAGED);
        }
        for (String command : List.of("reference", "run")) {
            assertThat(idem(2, command, "rollup", "--input", input, "--out", out()))
                    .contains(DAMAGED);
        }
        assertThatThrownBy(() -> Rehearsal.of(Rollup.class, input)).hasMessageContaining(DAMAGED);
        try (var node = new OneNode(folder)) {
            assertThat(node.idem(2, "submit", "rollup", "--input", input, "--detach")
                            .err())
                    .contains(DAMAGED);
            assertThat(node.idem(0, "runs").out()).doesNotContain("rollup");
        }
    }

    @Test
    void theDamageIsNamedRatherThanWhatTheWiringMadeOfIt() throws IOException {
        write(PART, "regi");

        assertThat(idem(2, "check", "rollup", "--input", input)).contains(DAMAGED);
    }

    @Test
    void settingsAreCheckedAsTheyAreStoredAndAnArchiveOfThemVerifies() throws IOException {
        Path archive = Files.createDirectory(folder.resolve("archive"));
        write("CSV-Settings.csv", "key,value\ncsv.decimal_mark,comma\n");
        sum(input);
        try (var node = new OneNode(folder)) {
            node.idem(
                    0,
                    "submit",
                    "rollup",
                    "--input",
                    input,
                    "--set=readers=3",
                    "--set=csv.decimal_mark=point",
                    "--archive",
                    archive,
                    "--out",
                    out());
        }

        assertThat(idem(0, "verify", 1, "--archive", archive))
                .startsWith("identical")
                .doesNotContain("SHA256SUMS");
        assertThat(idem(0, "verify", "rollup", "--input", input, "--out", out()))
                .doesNotContain("SHA256SUMS");
        write("settings.csv", "key,value\nreaders,1\n");
        assertThat(idem(2, "check", "rollup", "--input", input, "--set=readers=3"))
                .contains("settings.csv: has another SHA-256");
    }

    @Test
    void anEarlierRunsResultsMayBeListed() throws IOException {
        try (var node = new OneNode(folder)) {
            node.idem(0, "submit", "hello", "--out", out());
            String line = Sha256.of(Files.readAllBytes(out().resolve("hello.txt"))) + "  hello.txt\n";
            write("SHA256SUMS", line);
            node.idem(0, "submit", "rollup", "--input", input, "--input-from=1");

            write("SHA256SUMS", "0".repeat(64) + "  hello.txt\n");
            assertThat(node.idem(2, "submit", "rollup", "--input", input, "--input-from=1")
                            .err())
                    .contains("hello.txt: has another SHA-256");
        }
    }

    @Test
    void verifyReportsADamagedFileAndNotesOneThatAnEarlierBuildRanOn() throws IOException {
        idem(0, "reference", "rollup", "--input", input, "--out", out());
        String sound = InputHasher.hash(new FolderInput(input)).get("SHA256SUMS");
        write("SHA256SUMS", "0".repeat(64) + "  " + PART + "\n");
        assertThat(idem(1, "verify", "rollup", "--input", input, "--out", out()))
                .contains(DAMAGED);

        Path manifest = folder.resolve("out.manifest");
        String stale = InputHasher.hash(new FolderInput(input)).get("SHA256SUMS");
        Files.writeString(manifest, Files.readString(manifest).replace(sound, stale));

        assertThat(idem(0, "verify", "rollup", "--input", input, "--out", out()))
                .contains("identical", "note: the run's own input may have been damaged: " + DAMAGED);
    }

    @Test
    void rollupSumsEveryPartAndNothingThatLiesAmongThem() throws IOException {
        write("claims/_late.csv", CLAIMS);
        try (OutputStream packed = new GZIPOutputStream(Files.newOutputStream(input.resolve("claims/more.csv.gz")))) {
            packed.write(Files.readAllBytes(input.resolve(PART)));
        }
        byte[] ofThree = Rehearsal.of(Rollup.class, input).results().get("totals.parquet");
        sum(input.resolve("claims"));
        for (String marker : List.of("_SUCCESS", "_metadata", "_common_metadata", ".part-0.csv.crc", "._SUCCESS.crc")) {
            write("claims/" + marker, "");
        }

        idem(0, "reference", "rollup", "--input", input, "--out", out());

        assertThat(out().resolve("totals.parquet")).hasBinaryContent(ofThree);
        Files.delete(input.resolve("claims/SHA256SUMS"));
        Files.delete(input.resolve("claims/_late.csv"));
        assertThat(Rehearsal.of(Rollup.class, input).results().get("totals.parquet"))
                .isNotEqualTo(ofThree);
    }

    @Test
    void oasisTakesTheSumsForNoTable() throws IOException {
        Path model = folder.resolve("oasis");
        Folders.copy(Path.of("../../public/testkit/src/test/inputs/oasis"), model);
        sum(model.resolve("model"));
        sum(model.resolve("portfolio"));
        sum(model);

        idem(0, "check", "oasis", "--input", model);
    }

    private Path out() {
        return folder.resolve("out");
    }

    private void write(String name, String text) throws IOException {
        Files.createDirectories(input.resolve(name).getParent());
        Files.writeString(input.resolve(name), text);
    }

    private static void sum(Path folder) throws IOException {
        Map<String, String> hashes = InputHasher.hash(new FolderInput(folder));
        Files.writeString(
                folder.resolve("SHA256SUMS"),
                hashes.entrySet().stream()
                        .map(file -> file.getValue() + "  " + file.getKey() + "\n")
                        .collect(Collectors.joining()));
    }

    private static String idem(int exitCode, Object... arguments) {
        Invocation done = Invocation.of(arguments);
        assertThat(done.exitCode()).as(done.toString()).isEqualTo(exitCode);
        return done.out() + done.err();
    }
}
