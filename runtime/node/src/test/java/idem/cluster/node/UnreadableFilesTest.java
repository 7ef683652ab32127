package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.index.ResultIndex;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.store.ResultLabel;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.RunSerial;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An error in reading is never taken for absence. A link to a folder stands for a file on a bad sector. */
class UnreadableFilesTest {
    private static final ClusterConfig CONFIG = ClusterConfig.onLoopback(List.of(new Address("127.0.0.1", 7700)));
    private static final BlobRef RESULT = new BlobRef(Sha256.of(new byte[] {4}), 1, List.of());

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(strings = {"unreadable", "damaged", "deleted", "cut between two records"})
    void aDiskWhoseIndexIsInDoubtKeepsAllThatItHeld(String harm) throws IOException {
        try (var data = new DataFolder(root, CONFIG)) {
            Path index = root.resolve("index");
            // An index that is begun beside a blob would be in doubt from the start.
            data.openIndex().keepLastRun(1);
            byte[] earlier = Files.readAllBytes(index);
            Path copies = Files.createDirectories(data.blobs().resolve("copies"));
            Files.write(copies.resolve(RESULT.sha256()), new byte[] {4});
            data.openIndex().label(new ResultLabel(1, "forgotten", RunSerial.NONE, "only"), RESULT);
            byte[] bytes = Files.readAllBytes(index);
            bytes[bytes.length / 2] ^= 1;
            switch (harm) {
                case "unreadable" -> spoil(index);
                case "damaged" -> Files.write(index, bytes);
                case "cut between two records" -> Files.write(index, earlier);
                default -> Files.delete(index);
            }

            ResultIndex opened = data.openIndex();

            assertThat(opened.names(RESULT.sha256())).isTrue();
            assertThat(opened.names("b".repeat(64))).isFalse();
            if (!harm.equals("unreadable")) {
                opened.label(
                        new ResultLabel(2, "later", RunSerial.NONE, "other"),
                        new BlobRef("c".repeat(64), 1, List.of()));
                assertThat(data.openIndex().names(RESULT.sha256()))
                        .as("after another restart")
                        .isTrue();
            }
        }
    }

    @Test
    void anIndexThatHasNothingToListYetIsNotTakenForLost() throws IOException {
        try (var data = new DataFolder(root, CONFIG)) {
            data.openIndex();
            Path copies = Files.createDirectories(data.blobs().resolve("copies"));
            Files.write(copies.resolve(RESULT.sha256()), new byte[] {4});

            data.openIndex();

            List<String> damaged = new ArrayList<>();
            assertThat(ResultIndex.read(DataFolder.indexIn(root), _ -> {}, damaged::add))
                    .isEmpty();
            assertThat(damaged).isEmpty();
        }
    }

    @Test
    void anIdentityThatCannotBeReadIsNotReplaced() throws IOException {
        new DataFolder(root, CONFIG).close();
        spoil(root.resolve("identity"));
        Files.delete(root.resolve("identity.mirror"));

        assertThatThrownBy(() -> new DataFolder(root, CONFIG).close()).hasMessageContaining("can't be read");
        assertThat(root.resolve("identity.mirror")).doesNotExist();
    }

    @Test
    void aGenerationThatCannotBeReadIsNotTakenForTheFirst() throws IOException {
        try (var data = new DataFolder(root, CONFIG)) {
            data.enter(ClusterGeneration.FIRST.next());
            spoil(root.resolve("era"));
            spoil(root.resolve("era.mirror"));

            assertThatThrownBy(data::generation).hasMessageContaining("can't be read");
        }
    }

    private void spoil(Path file) throws IOException {
        Files.delete(file);
        Files.createSymbolicLink(file, root);
    }
}
