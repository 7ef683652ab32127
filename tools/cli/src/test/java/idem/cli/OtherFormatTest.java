package idem.cli;

import static idem.cli.OldCluster.hashesIn;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.OldCluster.Run;
import idem.cluster.store.Folders;
import idem.cluster.transport.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the commands make of the folders of other builds. */
@Timeout(300)
class OtherFormatTest {
    private static final int FIRST_THAT_STARTS_AGAIN = 7;
    private static final int FIRST_THAT_LISTS_HALTS = 2;
    private static final String WITH_A_HALT = "1005";

    @TempDir
    Path folder;

    @AfterEach
    void stopAnyNodes() {
        Invocation.of("cluster", "down", "--cluster", folder.resolve("cluster"));
    }

    /** The third node's log is shorter than the others', and one run was running. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14})
    void anOldClusterServesTheSameRunsAndTakesNewOnes(int format) throws Exception {
        OldCluster old = OldCluster.unpack(format, folder).onFreePorts();

        succeed("cluster", "up", "--cluster", old.folder());
        succeed("submit", "hello", "--cluster", old.folder(), "--out", folder.resolve("new"));
        awaitFailure(old, WITH_A_HALT);

        List<Run> before = old.runs();
        List<Run> after =
                Run.allIn(succeed("status", "--json", "--cluster", old.folder()).out());
        assertThat(after).hasSize(before.size() + 1);
        assertThat(after.getLast().number()).isEqualTo("1010");
        for (int place = 0; place < before.size(); place++) {
            Run run = before.get(place);
            if (run.isRunning() && format >= FIRST_THAT_STARTS_AGAIN) {
                awaitNewStart(old, run);
            } else if (run.isRunning()) {
                assertThat(after.get(place).phase()).isEqualTo("failed");
                assertThat(after.get(place).error()).contains("was begun by", "its saved results stand");
            } else {
                boolean wasCalledFinished =
                        format < FIRST_THAT_LISTS_HALTS && run.number().equals(WITH_A_HALT);
                assertThat(after.get(place)).isEqualTo(wasCalledFinished ? withItsHalt(run) : run);
                assertSameTrace(old, run);
            }
            assertSameResults(old, run, "--cluster");
        }
        assertThat(succeed("verify", "hello", "--manifest", folder.resolve("out/1003.manifest"))
                        .out())
                .contains("identical");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14})
    void resultsAreReadFromOldFoldersWithoutChangingThem(int format) throws IOException {
        OldCluster old = OldCluster.unpack(format, folder);
        Map<Path, String> before = hashesIn(old.folder());

        for (Run run : old.runs()) {
            assertSameResults(old, run, "--data");
        }

        assertThat(hashesIn(old.folder())).isEqualTo(before);
    }

    @Test
    void nothingStartsBesideAFolderOfALaterFormatAndNothingChanges() throws IOException {
        OldCluster old = OldCluster.unpack(3, folder);
        Files.createFile(old.data(1).resolve("format-999"));
        Map<Path, String> before = hashesIn(old.folder());
        Object address = ClusterConfig.load(old.folder()).founders().get(1);

        assertRefused("cluster", "up", "--cluster", old.folder());
        assertRefused("cluster", "recover", "--cluster", old.folder());
        assertRefused("node", "--cluster", old.folder(), "--address", address, "--data", old.data(1));
        assertRefused("results", "--data", old.data(1));

        assertThat(hashesIn(old.folder())).isEqualTo(before);
    }

    @Test
    void aFolderThatCannotBeReadIsNotTakenForOneWithoutRuns() throws IOException {
        OldCluster old = OldCluster.unpack(0, folder);
        Folders.delete(old.data(0).resolve("control"));
        Files.delete(old.data(0).resolve("index"));
        Files.createDirectory(old.data(0).resolve("index"));

        assertRefused("results", "--data", old.data(0));
    }

    @Test
    void foldersThatCannotBeReadKeepNobodyFromTheOthers() throws IOException {
        OldCluster old = OldCluster.unpack(0, folder);
        Folders.delete(old.data(0).resolve("blobs/copies"));
        Files.createFile(old.data(0).resolve("blobs/copies"));
        Files.createFile(old.data(2).resolve("format-999"));

        Invocation read = succeed("results", 1007, "--data", old.folder(), "--out", folder.resolve("out"));

        assertThat(read.err()).contains("could not read all of", "another build");
        assertThat(hashesIn(folder.resolve("out")))
                .isEqualTo(hashesIn(old.shown().resolve("1007")));
    }

    /** A manifest has the hashes of the inputs, the results and the objects' histories. Later builds may add lines to it. */
    private void assertSameResults(OldCluster old, Run run, String source) throws IOException {
        Path out = folder.resolve("out").resolve(run.number());
        Invocation read = Invocation.of("results", run.number(), source, old.folder(), "--out", out);
        Map<Path, String> shown = hashesIn(old.shown().resolve(run.number()));
        assertThat(shown).isNotEmpty();
        assertThat(out).as(read.err()).exists();
        if (run.isRunning()) {
            assertThat(hashesIn(out)).containsAllEntriesOf(shown);
        } else {
            assertThat(hashesIn(out)).as(read.err()).isEqualTo(shown);
            String manifest = run.number() + ".manifest";
            List<String> lines = Files.readAllLines(old.shown().resolve(manifest));
            assertThat(Files.readAllLines(out.resolveSibling(manifest))).containsAll(lines.subList(1, lines.size()));
        }
    }

    /** The earliest builds listed a run as finished though one of its objects had halted. */
    private static Run withItsHalt(Run run) {
        String error =
                "helper-5/2 halted in constructor at Reactor.java:211: java.lang.IllegalStateException: stillborn";
        return new Run(
                run.number(),
                run.identity(),
                run.name(),
                "failed",
                run.submitted(),
                run.results(),
                run.recoveries(),
                error);
    }

    private static void awaitFailure(OldCluster old, String run) throws InterruptedException {
        while (!Invocation.of("status", run, "--json", "--cluster", old.folder())
                .out()
                .contains("\"phase\":\"failed\"")) {
            Thread.sleep(200);
        }
    }

    private static void awaitNewStart(OldCluster old, Run run) throws InterruptedException {
        while (true) {
            String status = succeed("status", run.number(), "--json", "--cluster", old.folder())
                    .out();
            assertThat(status).contains("\"phase\":\"running\"");
            if (status.contains("\"earlier_builds\":[{")) {
                return;
            }
            Thread.sleep(200);
        }
    }

    private static void assertSameTrace(OldCluster old, Run run) throws IOException {
        Path trace = old.shown().resolve(run.number() + ".trace");
        if (Files.exists(trace)) {
            assertThat(succeed("trace", run.number(), "--cluster", old.folder()).out())
                    .contains(Files.readAllLines(trace).get(1));
        }
    }

    private static Invocation succeed(Object... arguments) {
        Invocation done = Invocation.of(arguments);
        assertThat(done.exitCode()).as(done.err()).isZero();
        return done;
    }

    private static void assertRefused(Object... arguments) {
        Invocation refused = Invocation.of(arguments);
        assertThat(refused.exitCode()).as(refused.err()).isEqualTo(2);
        assertThat(refused.err()).contains("another build").doesNotContain("recover");
    }
}
