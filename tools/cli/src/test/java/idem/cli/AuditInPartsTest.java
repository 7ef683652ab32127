package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The parts of an audit together give the verdict of a whole repeat, also on a record that is passed off as that of another input. */
@Timeout(170)
class AuditInPartsTest {
    private static final int PARTS = 4;

    @TempDir
    static Path made;

    private static OneNode node;

    @TempDir
    Path folder;

    private Path jar = made.resolve("regions.jar");

    @BeforeAll
    static void startNode() throws IOException {
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Regions", made.resolve("regions.jar"));
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Standoff", made.resolve("standoff.jar"));
        node = new OneNode(made);
    }

    @AfterAll
    static void stopNode() throws IOException {
        node.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 | mark=3
            0 | stray=3 mark=3
            1 | fatal=2 stray=3
            1 | mark=2
            1 | name=europe/0 child=yes
            1 | prefix=europe/ failing=1 child=yes
            1 | failing=1100
            """)
    void everyPartPassesASoundRecord(int exitCode, String settings) throws IOException {
        record(exitCode, settings);

        assertThat(verify()).isZero();
        assertThat(parts()).containsOnly(0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 | name=europe/total       | claims=9 | europe/total
            0 | name=europe/1           | claims=9 | europe/1
            0 | name=europe/1           | claims=2 | europe/1
            1 | name=europe/0 child=yes | claims=9 | ''
            1 | failing=10001           | claims=9 | ''
            0 | mark=3                  | mark=0   | ''
            0 | mark=3                  | mark=2   | ''
            1 | fatal=2                 | stray=2  | ''
            """)
    void somePartFailsTheRecordOfAnotherInput(int exitCode, String settings, String change, String saidToHalt)
            throws IOException {
        record(exitCode, settings);
        Path manifest = folder.resolve("out.manifest");
        String invented = saidToHalt.isEmpty() ? "" : "\ntrouble " + saidToHalt + " halted in add: java.lang.Error";
        Files.writeString(
                manifest,
                Files.readString(manifest)
                        .replaceFirst("\ninput \\w+", "\ninput " + writeSettings(settings + " " + change))
                        .replaceFirst("\nchildren", invented + "$0"));

        assertThat(verify()).isOne();
        assertThat(parts()).as("the parts' exit codes").contains(1);
    }

    @Test
    void somePartFailsARunThatWouldHaveWaitedInACircle() throws IOException {
        jar = made.resolve("standoff.jar");
        somePartFailsTheRecordOfAnotherInput(0, "", "wait=first", "");
    }

    private void record(int exitCode, String settings) throws IOException {
        var _ = writeSettings(settings);
        node.idem(exitCode, "submit", jar, "--audit", "--input", folder.resolve("in"), "--out", folder.resolve("out"));
    }

    /** Returns the file's hash. */
    private String writeSettings(String settings) throws IOException {
        Path file = Files.createDirectories(folder.resolve("in")).resolve("settings.csv");
        Files.writeString(file, ("key=value " + settings).replace('=', ',').replace(' ', '\n'));
        return Sha256.of(Files.readAllBytes(file));
    }

    private List<Integer> parts() {
        return IntStream.rangeClosed(1, PARTS)
                .mapToObj(part -> verify("--part=" + part + "/" + PARTS))
                .toList();
    }

    private int verify(String... more) {
        Stream<Object> words =
                Stream.of("verify", jar, "--input", folder.resolve("in"), "--out", folder.resolve("out"));
        return Invocation.of(Stream.concat(words, Stream.of(more)).toArray()).exitCode();
    }
}
