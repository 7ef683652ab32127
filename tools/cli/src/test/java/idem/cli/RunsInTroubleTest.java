package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.command.ExitCode;
import idem.cli.connection.SubmissionLog;
import idem.cli.dashboard.DashboardRoutes;
import idem.cli.dashboard.Lookout;
import idem.cluster.client.ClusterClient;
import idem.cluster.node.Node;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the commands do and say when a run, or the fetching of its results, goes wrong. */
@Timeout(240)
class RunsInTroubleTest {
    @TempDir
    Path folder;

    private Path cluster;

    @BeforeEach
    void nameTheCluster() {
        cluster = folder.resolve("cluster");
    }

    @AfterEach
    void stopTheNodes() throws IOException {
        invoke("cluster", "down");
        Folders.delete(cluster);
    }

    @Test
    void runKeepsItsClusterWhileThatHasTheOnlyCopyOfAResult() throws Exception {
        Path out = folder.resolve("out");
        var run = CompletableFuture.supplyAsync(
                () -> Invocation.of("run", "hello", "--out", out, "--nodes", 1, "--heap", "256m", "--cores", 1));
        while (!run.isDone() && ProcessHandle.current().children().findAny().isEmpty()) {
            Thread.sleep(1);
        }
        Files.createDirectories(out.resolve("hello.txt/in-the-way"));

        assertThat(run.join().exitCode()).isOne();
        Matcher kept = Pattern.compile("can't use \\S+hello.txt .* are kept in (\\S+):")
                .matcher(run.join().err());
        assertThat(kept.find()).as(run.join().err()).isTrue();
        cluster = Path.of(kept.group(1));
        assertThat(run.join().err())
                .containsSubsequence("idem cluster up", "wait until `idem status", "idem results", "delete it");
        succeed("cluster", "up", "--heap", "256m", "--cores", 1);
        succeed("results", "--out", folder.resolve("again"));
        assertThat(folder.resolve("again/hello.txt")).content().startsWith("Hello");
    }

    @Test
    void aRunWhoseObjectHaltedHasFailedWhereverItIsShown() throws IOException {
        Path jar = folder.resolve("echo.jar");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Echo", jar);
        Path input = Files.createDirectory(folder.resolve("input"));
        Files.writeString(input.resolve("halt"), "");
        succeed("cluster", "up", "--nodes", 1, "--heap", "256m", "--cores", 1);
        assertThat(invoke("submit", jar, "--input", input).exitCode()).isOne();

        assertThat(succeed("status").out()).contains("echo.jar: failed", "voice halted");
        assertThat(succeed("status", 1, "--json").out()).contains("\"phase\":\"failed\"", "\"receipt\"");
        assertThat(succeed("results", "--json").out()).contains("\"phase\":\"failed\"", "voice halted");
        assertFetchedAsFailed("online");
        assertThat(succeed("cluster", "recover", "--dry-run").out()).contains("echo.jar: failed");
        succeed("cluster", "down");
        assertFetchedAsFailed("offline", "--data", cluster);
    }

    @Test
    void aResultWithNoCopyLeftIsShownAsUnreachable() throws Exception {
        succeed("cluster", "up", "--nodes", 1, "--heap", "256m", "--cores", 1);
        succeed("submit", "hello");
        try (ClusterClient client = ClusterClient.connect(ClusterConfig.load(cluster));
                Lookout lookout = new Lookout(client, Duration.ofMillis(50))) {
            String sha256 = client.results(1).getFirst().sha256();
            Files.delete(cluster.resolve("node-0/data/blobs/copies").resolve(sha256));
            DashboardRoutes routes = new DashboardRoutes(client, lookout, cluster);
            while (!new String(routes.apply("/metrics").body(), StandardCharsets.UTF_8)
                    .contains("idem_results_unreachable 1.0")) {
                Thread.sleep(50);
            }
        }

        Invocation listing = invoke("results");
        assertThat(listing.exitCode()).isOne();
        assertThat(listing.out()).contains("hello.txt  (unreachable)").doesNotContain("has saved");
        assertThat(listing.err()).contains("1 of the results have no intact copy on a live node");
        assertThat(succeed("status").out()).contains("! 1 of the 1 results of run 1 are unreachable");
        assertThat(succeed("status", "--json").out()).contains("\"unreachable_results\":1");
    }

    /** A folder among the uploads keeps the store from opening, while the node leads. */
    @Test
    void aLiveHolderThatSaysNothingIsNotSaidToLackItsCopy() throws Exception {
        succeed("cluster", "up", "--nodes", 1, "--heap", "256m", "--cores", 1);
        succeed("submit", "hello");
        succeed("cluster", "down");
        Path obstacle = Files.createDirectories(cluster.resolve("node-0/data/blobs/uploads/folder/obstacle"));
        Thread up = Thread.startVirtualThread(() -> invoke("cluster", "up"));

        Invocation listing = invoke("results");
        while (listing.out().isEmpty() && up.isAlive()) {
            Thread.sleep(200);
            listing = invoke("results");
        }
        Files.delete(obstacle);
        up.join();

        assertThat(listing.exitCode()).isOne();
        assertThat(listing.out()).contains("hello.txt  (unreachable)");
        assertThat(listing.err()).contains("has yet to say what its disk holds").doesNotContain("no intact copy");
    }

    @Test
    void aRunWhoseReceiptIsLostIsStillShown() throws IOException {
        succeed("cluster", "up", "--nodes", 1, "--heap", "256m", "--cores", 1);
        succeed("submit", "hello");
        succeed("cluster", "down");
        try (Stream<Path> copies = Files.list(cluster.resolve("node-0/data/blobs/copies"))) {
            for (Path copy : copies.toList()) {
                if (!new String(Files.readAllBytes(copy), StandardCharsets.UTF_8).startsWith("Hello")) {
                    Files.delete(copy);
                }
            }
        }
        succeed("cluster", "up");

        Invocation status = succeed("status", 1);
        assertThat(status.out()).contains("hello: finished");
        assertThat(status.err()).contains("the receipt of run 1 can't be had");
        assertThat(succeed("results", "--out", folder.resolve("out")).err()).contains("the manifest lacks it");
        assertThat(folder.resolve("out/hello.txt")).exists();
        assertThat(succeed("cluster", "recover", "--dry-run").out())
                .contains("! its receipt is on none of these disks");
    }

    @Test
    void aRecoveryFromADiskThatMissedAnEarlierOneSkipsItsNumbersToo() throws IOException {
        Path data = cluster.resolve("node-0/data");
        succeed("cluster", "up", "--nodes", 1, "--heap", "256m", "--cores", 1);
        succeed("cluster", "down");
        Folders.copy(data, folder.resolve("backup"));
        assertThat(succeed("cluster", "recover").out()).contains("the next run is number 1001");
        succeed("cluster", "down");
        Folders.delete(data);
        Folders.copy(folder.resolve("backup"), data);

        assertThat(succeed("cluster", "recover").out()).contains("the next run is number 2001");
    }

    @Test
    void theFoldersOfTwoClustersAreNotReadAsOnes() throws IOException {
        succeed("cluster", "up", "--nodes", 1, "--heap", "256m", "--cores", 1);
        succeed("submit", "hello");
        List<Address> founders = FreePorts.onLoopback(1);
        Node.format(ClusterConfig.onLoopback(founders), founders.getFirst(), folder.resolve("other"));

        Invocation mixed = invoke("results", "--data", cluster, "--data", folder.resolve("other"));

        assertThat(mixed.exitCode()).isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);
        assertThat(mixed.err()).contains("different clusters");
    }

    @Test
    void aDashboardThatStaysOpenThroughARestoreShowsEachRunsOwnReceipt() throws Exception {
        Path data = cluster.resolve("node-0/data");
        succeed("cluster", "up", "--nodes", 1, "--heap", "256m", "--cores", 1);
        succeed("cluster", "down");
        Folders.copy(data, folder.resolve("backup"));
        succeed("cluster", "up");
        String first = receiptOf(succeed("submit", "hello"));
        try (ClusterClient client = ClusterClient.connect(ClusterConfig.load(cluster));
                Lookout lookout = new Lookout(client, Duration.ofMillis(50))) {
            DashboardRoutes routes = new DashboardRoutes(client, lookout, cluster);
            assertThat(routes.apply("/runs/1").body()).asString().contains(first);
            succeed("cluster", "down");
            Backups.restoreUnnoticed(folder.resolve("backup"), data);
            Files.delete(cluster.resolve("submitted"));
            succeed("cluster", "up");
            String second = receiptOf(succeed("submit", "rally", "--set", "rounds=10"));
            long endedMs = System.currentTimeMillis();
            while (lookout.sight().atMs() <= endedMs) {
                Thread.sleep(50);
            }
            assertThat(routes.apply("/runs/1").body()).asString().contains(second);
        }
    }

    @Test
    void runNotesItsRunsInAFolderThatItKeepsAndPassesOverForgottenNumbers() throws IOException {
        Path data = cluster.resolve("node-0/data");
        runInTheKeptFolder("first");
        Folders.copy(data, folder.resolve("backup"));
        runInTheKeptFolder("forgotten");
        Backups.restoreUnnoticed(folder.resolve("backup"), data);

        assertThat(runInTheKeptFolder("third").err()).contains("has forgotten 1 of its runs");
        assertThat(new SubmissionLog(cluster).all())
                .extracting(SubmissionLog.Submission::number)
                .containsExactly(1L, 2L, 3L);
    }

    @Test
    void aDownloadThatIsTriedAgainAfterARestoreTakesNoOtherRunsResult() throws IOException {
        Path jar = folder.resolve("echo.jar");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Echo", jar);
        Path input = Files.createDirectory(folder.resolve("input"));
        Files.writeString(input.resolve("rates.csv"), "40");
        Path results = folder.resolve("out");
        Path data = cluster.resolve("node-0/data");
        succeed("cluster", "up", "--nodes", 1, "--heap", "256m", "--cores", 1);
        succeed("cluster", "down");
        Folders.copy(data, folder.resolve("backup"));
        succeed("cluster", "up");

        StringWriter said = new StringWriter();
        PrintWriter err = new PrintWriter(said) {
            @Override
            public void println(String line) {
                super.println(line);
                try {
                    if (line.endsWith("is run 1")) {
                        Files.createDirectories(results.resolve("echo.txt/in-the-way"));
                    } else if (line.contains("it will be tried again")) {
                        restoreAndGiveTheNumberAgain();
                    }
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }

            private void restoreAndGiveTheNumberAgain() throws IOException {
                try (ClusterClient client = ClusterClient.connect(ClusterConfig.load(cluster))) {
                    client.await(1, _ -> {}, _ -> {});
                }
                succeed("cluster", "down");
                Backups.restoreUnnoticed(folder.resolve("backup"), data);
                Files.delete(cluster.resolve("submitted"));
                succeed("cluster", "up");
                Files.writeString(input.resolve("rates.csv"), "41");
                succeed("submit", jar, "--input", input);
                Folders.delete(results.resolve("echo.txt"));
            }
        };
        int exitCode = IdemCommand.execute(
                new PrintWriter(new StringWriter()),
                err,
                Stream.of("submit", jar, "--input", input, "--out", results, "--cluster", cluster)
                        .map(String::valueOf)
                        .toArray(String[]::new));

        assertThat(results.resolve("echo.txt")).as(said.toString()).doesNotExist();
        assertThat(exitCode).isOne();
    }

    private Invocation runInTheKeptFolder(String out) {
        Invocation run = Invocation.of(
                "run",
                "hello",
                "--nodes",
                1,
                "--heap",
                "256m",
                "--cores",
                1,
                "--keep",
                cluster,
                "--out",
                folder.resolve(out));
        assertThat(run.exitCode()).as(run.err()).isZero();
        return run;
    }

    private static String receiptOf(Invocation submit) {
        return submit.out().lines().toList().getLast().replace("receipt ", "");
    }

    private void assertFetchedAsFailed(String out, Object... more) {
        Invocation results = invoke(Stream.concat(Stream.of("results", "--out", folder.resolve(out)), Stream.of(more))
                .toArray());
        assertThat(results.out()).contains("run 1 (failed)");
        assertThat(results.err()).contains("voice halted").hasLineCount(1);
        assertThat(results.exitCode()).isOne();
        assertThat(folder.resolve(out).resolve("echo.txt")).exists();
    }

    private Invocation succeed(Object... arguments) {
        Invocation invocation = invoke(arguments);
        assertThat(invocation.exitCode()).as(invocation.err()).isZero();
        return invocation;
    }

    private Invocation invoke(Object... arguments) {
        return Invocation.of(Stream.concat(Stream.of(arguments), Stream.of("--cluster", cluster))
                .toArray());
    }
}
