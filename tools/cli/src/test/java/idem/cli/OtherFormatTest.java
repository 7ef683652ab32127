package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.local.Folders;
import idem.cluster.store.Sha256;
import idem.cluster.transport.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The archive holds a local cluster that commit 1aa4a72 made, and the results that it gave for its one run. */
@Timeout(240)
class OtherFormatTest {
    @TempDir
    Path folder;

    private Path cluster;
    private Path data;

    @BeforeEach
    void unpack() throws IOException {
        cluster = folder.resolve("cluster");
        data = cluster.resolve("node-0/data");
        try (var zip = new ZipInputStream(getClass().getResourceAsStream("unnumbered-format.zip"))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path file = folder.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(zip, file);
            }
        }
    }

    @AfterEach
    void stopAnyNodes() {
        Invocation.of("cluster", "down", "--cluster", cluster);
    }

    @Test
    void nothingStartsOnItsFoldersAndNothingInThemChanges() throws IOException {
        Map<Path, String> before = hashesIn(cluster);
        Object address = ClusterConfig.load(cluster).founders().getFirst();

        assertRefused("cluster", "up", "--cluster", cluster);
        assertRefused("cluster", "recover", "--cluster", cluster);
        assertRefused("node", "--cluster", cluster, "--address", address, "--data", data, "--found");

        assertThat(hashesIn(cluster)).isEqualTo(before);
    }

    @Test
    @Disabled("until older folders are imported")
    void itsResultsCanStillBeRead() throws IOException {
        Invocation read = Invocation.of("results", 1, "--data", data, "--out", folder.resolve("out"));

        assertThat(read.exitCode()).as(read.err()).isZero();
        assertThat(read.out()).contains("run 1 (finished)").doesNotContain("unconfirmed");
        assertThat(hashesIn(folder.resolve("out"))).hasSize(11).isEqualTo(hashesIn(folder.resolve("saved")));
        assertThat(folder.resolve("out.manifest"))
                .content()
                .contains("ebbcf47038bbccff5db6a4f87972d0ee2890e1bf961f3a45b0567201c7f01cb1");
    }

    @Test
    void aFolderThatCannotBeReadIsNotTakenForOneWithoutRuns() throws IOException {
        Files.createFile(data.resolve("format-999"));
        assertRefused("results", "--data", data);

        Path withoutIndex = cluster.resolve("node-1/data");
        Files.delete(withoutIndex.resolve("index"));
        assertRefused("results", "--data", withoutIndex);
    }

    @Test
    @Disabled("until older folders are imported")
    void foldersThatCannotBeReadKeepNobodyFromTheOthers() throws IOException {
        Folders.delete(data.resolve("blobs/copies"));
        Files.createFile(data.resolve("blobs/copies"));
        Files.createFile(cluster.resolve("node-1/data/format-999"));

        Invocation read = Invocation.of("results", 1, "--data", cluster, "--out", folder.resolve("out"));

        assertThat(read.exitCode()).as(read.err()).isZero();
        assertThat(read.err()).contains("could not read all of", "another build");
        assertThat(hashesIn(folder.resolve("out"))).isEqualTo(hashesIn(folder.resolve("saved")));
    }

    private static void assertRefused(Object... arguments) {
        Invocation refused = Invocation.of(arguments);
        assertThat(refused.exitCode()).as(refused.err()).isEqualTo(2);
        assertThat(refused.err()).contains("another build").doesNotContain("recover");
    }

    private static Map<Path, String> hashesIn(Path root) throws IOException {
        Map<Path, String> hashes = new TreeMap<>();
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                hashes.put(root.relativize(file), Sha256.of(Files.readAllBytes(file)));
            }
        }
        return hashes;
    }
}
