package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.command.ExitCode;
import idem.cluster.local.LocalRoll;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A local cluster's folder stands for its own nodes, all of them, and is its owner's alone. */
@Timeout(240)
class LocalFolderTest {
    @TempDir
    Path root;

    private Path cluster;
    private Path copy;

    @BeforeEach
    void nameTheFolders() {
        cluster = root.resolve("cluster");
        copy = root.resolve("copy");
    }

    @AfterEach
    void stopTheNodes() {
        invoke(copy, "cluster", "down");
        invoke(cluster, "cluster", "down");
        ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
    }

    @Test
    void aCopyOfARunningClustersFolderNeitherPassesForItNorStopsIt() throws IOException {
        up(1);
        Files.createDirectories(copy.resolve("node-0"));
        for (String file : List.of("cluster.properties", "founded", "node-0/process")) {
            Files.copy(cluster.resolve(file), copy.resolve(file));
        }
        assertThat(invoke(copy, "cluster", "down").err()).contains("still answers (nodes stopped: 0)");
        assertThat(invoke(copy, "cluster", "up", "--heap", "128m").err()).contains("can't listen on");
        succeed(cluster, "status");

        Files.move(cluster, root.resolve("moved"));
        cluster = root.resolve("moved");
        assertThat(succeed(cluster, "cluster", "down").out()).contains("stopped: 1");
    }

    @Test
    void aCopyOfTheFolderDoesNotFoundTheClusterAgain() throws IOException {
        succeed(cluster, "cluster", "init", "--nodes", 1);
        Folders.copy(cluster, copy);
        Invocation second = invoke(copy, "cluster", "up", "--heap", "128m");
        assertThat(second.err()).contains("has none of its nodes' data");
        assertThat(second.exitCode()).isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);
    }

    @Test
    void norDoesOneThatWasMadeAfterTheFounding() throws IOException {
        up(1);
        succeed(cluster, "cluster", "down");
        Files.createDirectory(copy);
        try (Stream<Path> files = Files.list(cluster)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Files.copy(file, copy.resolve(file.getFileName()));
            }
        }

        assertThat(invoke(copy, "cluster", "recover").exitCode()).isOne();
        assertThat(invoke(copy, "cluster", "up").err()).contains("has none of its nodes' data");
        assertThat(copy.resolve("node-0")).doesNotExist();

        Files.createDirectory(copy.resolve("node-0"));
        assertThat(invoke(copy, "cluster", "recover").exitCode()).isOne();
        assertThat(copy.resolve("node-0")).isEmptyDirectory();
    }

    /** A `cluster up` that has failed in such a copy leaves an empty data folder there. */
    @Test
    void norDoesOneInWhichANodeWasStarted() throws IOException {
        up(1);
        succeed(cluster, "cluster", "down");
        Files.createDirectories(copy.resolve("node-0/data"));
        for (String file : List.of("cluster.properties", "founded", "node-size.properties")) {
            Files.copy(cluster.resolve(file), copy.resolve(file));
        }

        assertThat(invoke(copy, "cluster", "recover").exitCode())
                .as("the recovery in the copy")
                .isNotZero();
    }

    @Test
    void norDoesARunThatIsToBeKeptInOne() throws IOException {
        up(1);
        succeed(cluster, "cluster", "down");
        Folders.copy(cluster, copy);
        Folders.delete(copy.resolve("node-0/data"));

        Invocation run = Invocation.of("run", "hello", "--keep", copy, "--out", root.resolve("out"));

        assertThat(run.err()).contains("has none of its nodes' data");
        assertThat(copy.resolve("node-0/data")).doesNotExist();
    }

    @Test
    void aCopyStartsOnlyTheNodesWhoseDataItHas() throws IOException {
        up(1);
        Files.createDirectories(copy.resolve("node-0"));
        for (String file : List.of("cluster.properties", "node-size.properties")) {
            Files.copy(cluster.resolve(file), copy.resolve(file));
        }
        succeed(copy, "cluster", "add");
        invoke(copy, "cluster", "down");
        invoke(cluster, "cluster", "down");

        Invocation partly = invoke(copy, "cluster", "up");

        assertThat(partly.out()).contains("1 of the 2 nodes");
        assertThat(partly.exitCode()).isOne();
        assertThat(copy.resolve("node-0")).isEmptyDirectory();
    }

    @Test
    void aFolderThatWasRestoredElsewhereIsTheClustersOwnFromThenOn() throws IOException {
        up(1);
        succeed(cluster, "cluster", "down");
        Folders.copy(cluster, copy);
        succeed(copy, "cluster", "up");
        succeed(copy, "cluster", "down");
        Folders.delete(copy.resolve("node-0/data"));

        assertThat(succeed(copy, "cluster", "recover").out()).contains("made a new control group");
    }

    @Test
    void everyCommandThatShowsAFinishedRunSaysWhatThrew() throws IOException {
        Path jar = root.resolve("echo.jar");
        Path input = Files.createDirectory(root.resolve("input"));
        Path out = root.resolve("out");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Echo", jar);
        Files.writeString(input.resolve("throw"), "");
        up(1);
        succeed(cluster, "submit", jar, "--input", input);

        for (Invocation shown : List.of(
                succeed(cluster, "results", "--out", out, "--json"),
                succeed(cluster, "status", 1, "--json"),
                Invocation.of("results", "--data", cluster, "--json"),
                Invocation.of("verify", jar, "--input", input, "--out", out, "--json"))) {
            assertThat(shown.out()).contains("\"threw\":1", "oracle threw in");
        }
        assertThat(succeed(cluster, "results").err()).contains("oracle threw in");
        assertThat(succeed(cluster, "status", 1).out()).contains("oracle threw in");
    }

    @Test
    void aNodeWhoseNameIsNotKnownYetMayBeStartedAgain() {
        succeed(cluster, "cluster", "init", "nowhere.invalid:7700");
        Invocation node = invoke(cluster, "node", "--address", "nowhere.invalid:7700", "--data", copy);
        assertThat(node.err()).contains("no host is named");
        assertThat(node.exitCode()).isOne();
    }

    @Test
    void twoUpsAtOnceStartEachNodeOnce() {
        var other = CompletableFuture.runAsync(() -> up(1), Thread::startVirtualThread);
        up(1);
        other.join();
        assertThat(succeed(cluster, "cluster", "down").out()).contains("stopped: 1");
    }

    @Test
    void aNodeThatCanNotStartKeepsNoOtherDown() throws IOException {
        up(3);
        succeed(cluster, "submit", "hello");
        succeed(cluster, "cluster", "down");
        Address taken = LocalRoll.members(cluster).getLast();
        try (var _ = new ServerSocket(taken.port(), 1, InetAddress.getByName(taken.host()))) {
            Invocation partly = invoke(cluster, "cluster", "up");
            assertThat(partly.err()).contains("can't listen on " + taken);
            assertThat(partly.out()).contains("2 of the 3 nodes");
            assertThat(partly.exitCode()).isOne();
        }
        List<ProcessHandle> sound = ProcessHandle.current().children().toList();
        assertThat(sound).hasSize(2);
        succeed(cluster, "cluster", "up");
        assertThat(sound).allMatch(ProcessHandle::isAlive);
        succeed(cluster, "results", "--out", root.resolve("out"));
    }

    /** The node that did start may have a replica by then, which a group of two can't do without. */
    @Test
    void anAddThatFailsKeepsTheNodesThatStartedAndForgetsTheRest() throws IOException {
        up(1);
        Files.createFile(cluster.resolve("node-2"));

        Invocation add = invoke(cluster, "cluster", "add", "--nodes", 2);

        assertThat(add.exitCode()).isNotZero();
        assertThat(LocalRoll.members(cluster)).hasSize(2);
        assertThat(add.err()).contains(LocalRoll.members(cluster).getLast() + " left running");
        assertThat(succeed(cluster, "cluster", "down").out()).contains("stopped: 2");
        succeed(cluster, "cluster", "up");
    }

    @Test
    void soDoesOneThatIsKilled() throws Exception {
        up(1);
        // Nobody reads this pipe, so the command stands still just before it would start the node.
        Path log = Files.createDirectory(cluster.resolve("node-1")).resolve("log");
        assertThat(new ProcessBuilder("mkfifo", log.toString()).start().waitFor())
                .isZero();
        List<String> options = List.of("-cp", System.getProperty("java.class.path"));
        Process add = OtherBuild.start(options, cluster.resolveSibling("said"), "cluster", "add", "--cluster", cluster);
        try {
            while (add.isAlive() && !Files.exists(log.resolveSibling("data"))) {
                Thread.sleep(20);
            }
        } finally {
            add.destroyForcibly().waitFor();
        }
        Files.delete(log);
        assertThat(LocalRoll.members(cluster)).hasSize(2);

        succeed(cluster, "cluster", "up");

        assertThat(LocalRoll.members(cluster)).hasSize(1);
    }

    @Test
    void aNodeWhoseFolderIsLostStaysRemoved() throws Exception {
        succeed(cluster, "cluster", "init", "--nodes", 4);
        Files.createFile(cluster.resolve("founded"));
        Address lost = LocalRoll.members(cluster).getLast();
        assertThat(LocalRoll.remove(cluster, lost)).isTrue();
        assertThat(LocalRoll.members(cluster)).doesNotContain(lost);
    }

    @Test
    void soDoesOneThatWasRemovedWithACopyOfTheFolder() throws IOException {
        up(2);
        Address removed = LocalRoll.members(cluster).getLast();
        Files.createDirectory(copy);
        Files.copy(cluster.resolve("cluster.properties"), copy.resolve("cluster.properties"));
        succeed(copy, "cluster", "remove", removed);
        String record = Files.readString(cluster.resolve("node-1/process"));
        ProcessHandle.of(Long.parseLong(record.substring(0, record.indexOf(' '))))
                .ifPresent(process -> process.onExit().join());

        assertThat(succeed(cluster, "cluster", "up").out()).contains("(nodes: 1)");
        assertThat(LocalRoll.members(cluster)).doesNotContain(removed);
    }

    @Test
    void theLastFoundersThatAreUpCanNotBeRemoved() throws Exception {
        up(3);
        String record = Files.readString(cluster.resolve("node-0/process"));
        ProcessHandle.of(Long.parseLong(record.substring(0, record.indexOf(' '))))
                .orElseThrow()
                .destroyForcibly();
        while (!invoke(cluster, "status").out().contains("2 of 3 nodes are live")) {
            Thread.sleep(100);
        }
        List<Address> nodes = LocalRoll.members(cluster);
        Invocation remove = invoke(cluster, "cluster", "remove", nodes.get(1), nodes.get(2), "--timeout", 5);
        assertThat(remove.err()).contains("none of those would be left and up");
        assertThat(remove.exitCode()).isEqualTo(ExitCode.BAD_USAGE_OR_INPUT);
    }

    @Test
    void noOtherUserCanEnterTheFolders() throws IOException {
        up(1);
        succeed(cluster, "cluster", "down");
        Path data = cluster.resolve("node-0/data");
        Files.setPosixFilePermissions(data, PosixFilePermissions.fromString("rwxr-xr-x"));
        up(1);
        for (Path folder : List.of(cluster, cluster.resolve("node-0"), data)) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder)))
                    .as(folder.toString())
                    .isEqualTo("rwx------");
        }
    }

    private void up(int nodes) {
        succeed(cluster, "cluster", "up", "--nodes", nodes, "--heap", "256m", "--cores", 1);
    }

    private static Invocation succeed(Path folder, Object... arguments) {
        Invocation invocation = invoke(folder, arguments);
        assertThat(invocation.exitCode()).as(invocation.err()).isZero();
        return invocation;
    }

    private static Invocation invoke(Path folder, Object... arguments) {
        return Invocation.of(Stream.concat(Stream.of(arguments), Stream.of("--cluster", folder))
                .toArray());
    }
}
