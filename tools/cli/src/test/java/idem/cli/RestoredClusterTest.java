package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import idem.cluster.consensus.ratis.RestartMarkerFile;
import idem.cluster.store.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node processes whose data folders have all been restored from a backup. */
@Timeout(240)
class RestoredClusterTest {
    @TempDir
    Path folder;

    @AfterEach
    void stopTheNodes() {
        idem(0, "cluster", "down");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void theyServeNobodyUntilARecoveryWhichKeepsTheirGroup(int nodes) throws IOException {
        idem(0, "cluster", "up", "--nodes", nodes, "--heap", "256m", "--cores", 1);
        idem(0, "submit", "hello");
        idem(0, "cluster", "down");
        for (int node = 0; node < nodes; node++) {
            Folders.copy(data(node), folder.resolve("backup-" + node));
        }
        assertThat(idem(0, "cluster", "up").err()).doesNotContain("restore");
        idem(0, "submit", "hello");
        idem(0, "cluster", "down");
        for (int node = 0; node < nodes; node++) {
            Backups.restore(folder.resolve("backup-" + node), data(node));
        }

        assertThat(idem(0, "cluster", "up").err()).contains("after a restore", "idem cluster recover");
        assertThat(idem(1, "status").err()).contains("after a restore");

        assertThat(idem(0, "cluster", "recover").out()).contains("kept the control group");
        assertThat(idem(0, "results", 1).out()).contains("run 1 (finished)");
        idem(0, "cluster", "down");
        assertThat(idem(0, "cluster", "up").err()).doesNotContain("restore");
        assertThat(idem(0, "submit", "hello").err()).contains("is run 1003");
    }

    @Test
    void soDoTheyIfTheirNotesGoBackTooAndTheMachineStaysUp() throws IOException {
        assumeThat(RestartMarkerFile.usualFolder()).isNotNull();
        idem(0, "cluster", "up", "--nodes", 1, "--heap", "256m", "--cores", 1);
        idem(0, "cluster", "down");
        Folders.copy(data(0), folder.resolve("backup"));
        idem(0, "cluster", "up");
        idem(0, "submit", "hello");
        idem(0, "cluster", "down");
        Backups.restoreWithTheNotes(folder.resolve("backup"), data(0));

        assertThat(idem(0, "cluster", "up").err()).contains("after a restore", "idem cluster recover");
        assertThat(idem(0, "cluster", "recover").out()).contains("kept the control group");
        idem(0, "cluster", "down");
        assertThat(idem(0, "cluster", "up").err()).doesNotContain("restore");
    }

    @Test
    void soDoTheyIfTheWholeFolderIsRestoredAndTheClientIsNew() throws IOException {
        Path cluster = folder.resolve("cluster");
        idem(0, "cluster", "up", "--nodes", 1, "--heap", "256m", "--cores", 1);
        idem(0, "cluster", "down");
        Folders.copy(cluster, folder.resolve("backup"));
        idem(0, "cluster", "up");
        idem(0, "submit", "hello");
        idem(0, "cluster", "down");

        Backups.restore(folder.resolve("backup"), cluster);
        Backups.becomeANewClient(cluster);
        Backups.reboot(cluster);

        assertThat(idem(0, "cluster", "up").err()).contains("after a restore", "idem cluster recover");
    }

    private Path data(int node) {
        return folder.resolve("cluster/node-" + node + "/data");
    }

    private Invocation idem(int exitCode, Object... words) {
        Object[] all = Stream.concat(Stream.of(words), Stream.of("--cluster=" + folder.resolve("cluster")))
                .toArray();
        Invocation done = Invocation.of(all);
        assertThat(done.exitCode()).as(done.err()).isEqualTo(exitCode);
        return done;
    }
}
