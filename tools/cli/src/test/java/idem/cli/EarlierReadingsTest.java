package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@code verify} makes of a run whose build merged settings, or read tables, otherwise than this one. */
class EarlierReadingsTest {
    private static final String BUILD = "0.2.0 (0922da71)";
    private static final String ADVICE = "verify it with that build";
    private static final String SAME_BYTES = "every result the same bytes";

    @TempDir
    Path folder;

    @BeforeEach
    void pack() throws IOException {
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Regions", folder.resolve("regions.jar"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Claims,3 | claims=4   | claims,4
            claims,3 | claims = 4 | claims , 4
            """)
    void settingsAreMergedAsTheRunsBuildMergedThem(String row, String setting, String added) throws IOException {
        record(row + "\n" + added);
        edit("\ninput ", "\nset " + setting + "$0");
        var _ = write(row);
        assertThat(idem("verify").out())
                .as("a run that ended after an upgrade names the later build")
                .startsWith("identical");
        var _ = write(row + "0");
        assertThat(idem("verify").exitCode()).as("with another file").isNotZero();
        var _ = write(row);

        edit("\nidem \\d.*", "\nidem " + BUILD);
        assertThat(idem("verify").out()).startsWith("identical");
        var _ = write(row + "\n" + added);
        assertThat(idem("verify").out()).as("an archive has the merged file").startsWith("identical");

        edit("(\nset .*)4", "$15");
        assertThat(idem("verify").exitCode()).isOne();
    }

    @Test
    void aTableThatThisBuildRefusesIsLeftToTheRunsBuild() throws IOException {
        record("claims,3");
        edit("\ninput \\w+", "\ninput " + write("claims,3\nnote,a,b"));
        assertThat(idem("verify").err()).contains("put quotes").doesNotContain(ADVICE);
        edit("\nidem \\d.*", "\nidem " + BUILD);

        Invocation verify = idem("verify");

        assertThat(verify.exitCode()).isEqualTo(2);
        assertThat(verify.err()).contains("settings.csv:3", BUILD, ADVICE).doesNotContain("put quotes");
    }

    @Test
    void soIsARunThatThisBuildComputesOtherwise() throws IOException {
        record("claims,3");
        edit("\nidem \\d.*", "\nidem " + BUILD);
        String hash = write("claims,4");
        assertThat(idem("verify").out()).contains("input file settings.csv").doesNotContain(ADVICE);
        edit("\ninput \\w+", "\ninput " + hash);

        Invocation verify = idem("verify");

        assertThat(verify.exitCode()).isOne();
        assertThat(verify.out()).contains("different", BUILD, ADVICE).doesNotContain(SAME_BYTES);
    }

    @Test
    void ifOnlyTheHistoriesDifferItSaysThatTheResultsAgree() throws IOException {
        record("claims,3");
        edit("\nreceipt \\w+", "\nreceipt " + Sha256.of(new byte[0]));
        assertThat(idem("verify").out()).contains("different").doesNotContain(SAME_BYTES);
        edit("\nidem \\d.*", "\nidem " + BUILD);

        Invocation verify = idem("verify");

        assertThat(verify.exitCode()).isOne();
        assertThat(verify.out()).contains("different", SAME_BYTES, BUILD, ADVICE);
    }

    @Test
    void aProgramThatThisBuildRefusesIsLeftToTheRunsBuild() throws IOException {
        record("claims,3");
        edit("\nidem \\d.*", "\nidem " + BUILD);
        Files.delete(folder.resolve("regions.jar"));
        Jars.pack(Path.of("target/test-classes"), "idem/samples/SortedByLambda", folder.resolve("regions.jar"));

        Invocation verify = idem("verify");

        assertThat(verify.exitCode()).isEqualTo(3);
        assertThat(verify.err()).contains("comparator", BUILD, ADVICE);
    }

    private void record(String rows) throws IOException {
        var _ = write(rows);
        assertThat(idem("reference").exitCode()).isZero();
    }

    /** Returns the file's hash. */
    private String write(String rows) throws IOException {
        Path file = Files.createDirectories(folder.resolve("in")).resolve("settings.csv");
        Files.writeString(file, "key,value\n" + rows + "\n");
        return Sha256.of(Files.readAllBytes(file));
    }

    private void edit(String pattern, String replacement) throws IOException {
        Path manifest = folder.resolve("out.manifest");
        assertThat(manifest).content().containsPattern(pattern);
        Files.writeString(manifest, Files.readString(manifest).replaceFirst(pattern, replacement));
    }

    private Invocation idem(String command) {
        return Invocation.of(
                command,
                folder.resolve("regions.jar"),
                "--input",
                folder.resolve("in"),
                "--out",
                folder.resolve("out"));
    }
}
