package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.client.ClusterClient;
import idem.cluster.store.Folders;
import idem.cluster.transport.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster without an archive, whose machines go back with all their notes. */
class RememberingClientTest extends ArchivedClusterFixture {
    private static final String BEHIND = "the cluster is behind what this client has seen";

    @BeforeEach
    void saveARunAndBackUp() throws IOException {
        idem(0, "cluster", "init", "--nodes", 3);
        startTheFounders(3);
        idem(0, "submit", "hello");
        backUp();
        start(0, 1, 2);
    }

    @Test
    void itIsRefusedUntilARecoveryAndNothingIsChangedMeanwhile() throws IOException {
        idem(0, "hold", 1);
        idem(0, "submit", "hello", "--key=tonight");
        restoreTheMachines();

        assertThat(List.of(
                        idem(1, "runs"),
                        idem(1, "results", 1),
                        idem(1, "delete", 1),
                        idem(1, "submit", "hello", "--key=tonight")))
                .allMatch(said -> said.contains(BEHIND));
        assertThat(idem(0, "status", "--json"))
                .contains(BEHIND, "\"behind\":true", "\"run\":1")
                .doesNotContain("\"run\":2");
        assertThat(idem(1, "runs")).as("after status").contains(BEHIND);
        assertThat(idem(0, "results", 1, "--data", machines().resolve("data0"))).contains("hello.txt");

        idem(0, "cluster", "recover");
        assertThat(idem(0, "runs")).contains("hello");
        assertThat(idem(0, "status", "--json")).doesNotContain("behind");
    }

    @Test
    void soItIsByAJobWithAnEmptyHomeWhoseFolderHasSeenMore() throws IOException {
        Path jobs = Files.createDirectory(folder.resolve("jobs"));
        Files.copy(cluster().resolve("cluster.properties"), jobs.resolve("cluster.properties"));
        assertThat(Invocation.of("submit", "hello", "--cluster", jobs).exitCode())
                .isZero();
        restoreTheMachines();
        Backups.loseTheHome(cluster());

        assertThat(Invocation.of("runs", "--cluster", jobs).err()).contains(BEHIND);
    }

    @Test
    void aRecoveryTakesTheHoldsAndCancelsThatItsUserHasMade() throws IOException {
        idem(0, "submit", "rally", "--set=rounds=1000000000", "--detach");
        Folders.delete(folder.resolve("backup"));
        backUp();
        start(0, 1, 2);
        idem(0, "hold", 1, "--reason=audit");
        idem(0, "cancel", 2);
        restoreTheMachines();

        assertThat(idem(0, "cluster", "recover")).contains("rally: cancelled");
        assertThat(idem(0, "retention")).contains("run 1 is held (audit)");
    }

    @Test
    void soItIsOnceAnotherHistoryHasGoneFurther() throws Exception {
        idem(0, "hold", 1);
        long seen = advanceTo(0);
        restoreTheMachines();

        var _ = advanceTo(seen + 10);

        assertThat(idem(1, "runs")).contains(BEHIND);
    }

    @Test
    void anotherClientsRecoveryAcknowledgesTheLossButNotALaterOne() throws IOException {
        idem(0, "submit", "hello");
        restoreTheMachines();
        Path memory = Backups.memoryOf(cluster());
        Files.move(memory, memory.resolveSibling("own"));
        idem(0, "cluster", "recover");
        Backups.becomeANewClient(cluster());
        Files.move(memory.resolveSibling("own"), memory);
        backUp();
        start(0, 1, 2);

        idem(0, "submit", "hello");

        restoreTheMachines();
        assertThat(idem(1, "runs")).contains(BEHIND);
    }

    @Test
    void aRecoveryOfAnAbandonedHistoryAcknowledgesNothing() throws IOException {
        Path first = folder.resolve("first");
        Files.move(folder.resolve("backup"), first);
        idem(0, "cluster", "recover");
        backUp();
        Path recovered = Files.move(folder.resolve("backup"), folder.resolve("recovered"));
        Files.move(first, folder.resolve("backup"));
        restore();
        idem(0, "cluster", "recover");
        idem(0, "submit", "hello");

        Files.move(recovered, folder.resolve("backup"));
        restoreTheMachines();

        assertThat(idem(1, "runs")).contains(BEHIND);
    }

    @Test
    void aCommandThatWaitsThroughTheRestoreIsRefusedToo() throws Exception {
        var waiting = CompletableFuture.supplyAsync(
                () -> idem(1, "submit", "rally", "--set=rounds=1000000000"),
                Thread.ofPlatform().daemon()::start);
        while (Files.readAllLines(cluster().resolve("submitted")).size() < 2) {
            Thread.sleep(50);
        }

        restoreTheMachines();

        assertThat(waiting.get()).contains(BEHIND);
    }

    @Test
    void aNewClusterInTheSameFolderIsNoRestore() throws IOException {
        stopNodes();
        Files.move(machines(), folder.resolve("earlier"));
        idem(0, "cluster", "init", "--nodes", 1);
        startTheFounders(1);

        assertThat(idem(0, "submit", "hello")).contains("is run 1").doesNotContain("warning");
    }

    /** Commits entries through a client that remembers nothing, and returns the ledger's version. */
    private long advanceTo(long version) throws IOException {
        try (var client = ClusterClient.connect(ClusterConfig.load(cluster()))) {
            while (client.status().version() < version) {
                client.skipRuns(0);
            }
            return client.status().version();
        }
    }
}
