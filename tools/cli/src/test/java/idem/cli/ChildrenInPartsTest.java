package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.manifest.LoadedManifest;
import idem.cli.verify.PartialAudit;
import idem.verifier.outcome.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A manifest has one line for all children, and an audit in parts sees only some of them at a time. */
class ChildrenInPartsTest {
    @Test
    void somePartNoticesALineOfChildrenThatWasAlteredAlongWithTheReceipt(@TempDir Path folder) throws IOException {
        Path jar = folder.resolve("parents.jar");
        Path out = folder.resolve("out");
        Path manifest = folder.resolve("out.manifest");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Parents", jar);
        try (var node = new OneNode(folder)) {
            node.idem(0, "submit", jar, "--audit", "--out", out);
        }

        Files.writeString(manifest, Files.readString(manifest).replaceFirst("children 2 2 \\w+", "children 2 2 0"));
        var account = PartialAudit.accountOf(LoadedManifest.read(manifest).manifest());
        var forged = new Outcome(account.histories(), account.children(), Map.of(), List.of(), List.of());
        Files.writeString(
                manifest, Files.readString(manifest).replaceFirst("receipt \\w+", "receipt " + forged.receipt()));

        assertThat(Invocation.of("verify", jar, "--out", out).exitCode()).isOne();
        assertThat(Stream.of("1/2", "2/2")
                        .map(part -> Invocation.of("verify", jar, "--out", out, "--part", part)
                                .exitCode()))
                .as("the parts' exit codes")
                .anyMatch(code -> code != 0);
    }
}
