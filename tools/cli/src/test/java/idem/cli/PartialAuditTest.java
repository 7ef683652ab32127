package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.command.ExitCode;
import idem.cli.manifest.LoadedManifest;
import idem.cli.manifest.Manifest;
import idem.cli.verify.PartialAudit;
import idem.cluster.transport.Sha256;
import idem.verifier.outcome.History;
import idem.verifier.outcome.TapeFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One audited run of the main job, on a node process. */
class PartialAuditTest {
    private static final String INPUT = "../../public/testkit/src/test/inputs/catloss";

    @TempDir
    static Path made;

    @TempDir
    Path folder;

    @BeforeAll
    static void run() {
        Invocation run = Invocation.of(
                "run",
                "catloss",
                "--input",
                INPUT,
                "--audit",
                "--confirm",
                "--nodes",
                1,
                "--heap",
                "256m",
                "--out",
                made.resolve("out"));
        assertThat(run.exitCode()).as(run.err()).isZero();
    }

    @BeforeEach
    void copy() throws IOException {
        try (Stream<Path> files = Files.walk(made)) {
            for (Path file : files.skip(1).toList()) {
                Files.copy(file, folder.resolve(made.relativize(file)));
            }
        }
    }

    @Test
    void aTrueRecordHoldsWholeInPartsAndInASample() {
        assertThat(ask("verify").out()).startsWith("identical");
        assertThat(Stream.of("1/3", "2/3", "3/3")
                        .map(part -> ask("verify", "--part", part).out()))
                .allMatch(out -> out.startsWith("holds in part"));
        assertThat(ask("verify", "--sample", "10%", "--seed", "5").out())
                .startsWith("holds in part")
                .contains("the seed 5 drew", "misses a fault in one object");
        assertThat(ask("replay", "book-1").out()).startsWith("same: book-1 served");
    }

    @Test
    void anAlteredTapeIsFoundByItsHash() throws IOException {
        alterLossOfFirstClaim("book-1");

        Invocation replay = ask("replay", "book-1");

        assertThat(replay.exitCode()).isEqualTo(ExitCode.RUN_FAILED);
        assertThat(replay.out()).contains("differs from the manifest");
    }

    @Test
    void aForgedClaimIsFoundWhenItsSenderOrItsReceiverIsDrawn() throws IOException {
        Path manifest = folder.resolve("out.manifest");
        String before = Sha256.of(tapeOf("book-1"));
        int sender = alterLossOfFirstClaim("book-1");
        Files.writeString(manifest, Files.readString(manifest).replace(before, Sha256.of(tapeOf("book-1"))));

        assertThat(verifyOnly(sender).out())
                .contains("sends book-1 another request than that one's tape has", "different");
        assertThat(verifyOnly(idOf("book-1")).exitCode()).isEqualTo(ExitCode.RUN_FAILED);
        assertThat(verifyOnly(idOf("book-0")).exitCode()).isZero();
    }

    @Test
    void badOptionsAndARunWithoutTapesAreRefused() throws IOException {
        assertThat(Stream.of("--part=0/3", "--part=4/3", "--sample=2", "--sample=none", "--seed=1")
                        .map(option -> ask("verify", option).exitCode()))
                .containsOnly(2);
        assertThat(ask("replay", "nobody").err()).contains("no wired object");

        Path manifest = folder.resolve("out.manifest");
        Files.writeString(manifest, Files.readString(manifest).replace(" confirmed audit\n", "\n"));
        assertThat(ask("verify", "--sample=1").err()).contains("without --audit");
    }

    /** Returns the claim's sender. */
    private int alterLossOfFirstClaim(String book) throws IOException {
        ByteBuffer tape = ByteBuffer.wrap(Files.readAllBytes(tapeOf(book))).order(ByteOrder.LITTLE_ENDIAN);
        int loss = 4 * Integer.BYTES;
        tape.putDouble(loss, 2 * tape.getDouble(loss));
        Files.write(tapeOf(book), tape.array());
        return tape.getInt(0);
    }

    private Path tapeOf(String object) {
        return folder.resolve("out").resolve(TapeFormat.nameOf(idOf(object)));
    }

    private int idOf(String object) {
        Manifest manifest = LoadedManifest.read(folder.resolve("out.manifest")).manifest();
        return PartialAudit.accountOf(manifest).histories().stream()
                .map(History::name)
                .toList()
                .indexOf(object);
    }

    private Invocation verifyOnly(int object) {
        return ask("verify", "--part", (object + 1) + "/100000");
    }

    private Invocation ask(String command, String... more) {
        return Invocation.of(Stream.concat(
                        Stream.of(command, "catloss", "--input", INPUT, "--out", folder.resolve("out")),
                        Stream.of(more))
                .toArray());
    }
}
