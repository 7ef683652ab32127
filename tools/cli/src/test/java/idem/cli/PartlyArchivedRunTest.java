package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.client.ClusterClient;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.ClusterConfig;
import idem.engine.ports.BlobRef;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run is archived while a part of its record is on no disk, and that part then returns. */
class PartlyArchivedRunTest extends ArchivedClusterFixture {
    @ParameterizedTest
    @ValueSource(strings = {"receipt", "input's hashes", "program"})
    void theRuleWaitsUntilTheArchiveHasBeenGivenThatPart(String part) throws Exception {
        Path jar = folder.resolve("bases.jar");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Bases", jar);
        Files.writeString(Files.createDirectory(folder.resolve("in")).resolve("data"), "whole");
        found(1, archive());
        idem(0, "retention", "1d");
        idem(0, "submit", jar, "--program=Net", "--input", folder.resolve("in"), "--detach");
        Path copy =
                machines().resolve("data0/blobs/copies").resolve(blobOf(part).sha256());
        moveWhileStopped(copy, folder.resolve("away"));

        assertThat(idem(0, "archive")).contains("no disk has the " + part);
        assertThatTheRuleKeepsTheRun();

        moveWhileStopped(folder.resolve("away"), copy);
        idem(0, "archive");
        assertThat(Invocation.of("verify", 1, "--archive", archive()).out()).startsWith("identical");
        assertThat(runsOnceRidOf("bases")).contains("no runs");
    }

    private BlobRef blobOf(String part) throws Exception {
        try (var client = ClusterClient.connect(ClusterConfig.load(cluster()))) {
            RunStatus run = client.await(1, _ -> {}, _ -> {});
            return switch (part) {
                case "receipt" -> Objects.requireNonNull(run.outcome());
                case "program" -> run.origin().jar();
                default -> run.origin().inputs();
            };
        }
    }

    private void moveWhileStopped(Path from, Path to) throws Exception {
        stopNodes();
        Files.move(from, to);
        start(0);
    }
}
