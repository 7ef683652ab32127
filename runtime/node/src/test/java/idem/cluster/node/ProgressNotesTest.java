package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.node.disk.FolderFormat;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.recovery.Recovery;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.FreePorts;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real voters whose data folders all go back, while the notes that they keep elsewhere do not. */
@Execution(ExecutionMode.CONCURRENT)
class ProgressNotesTest {
    private static final Duration LONG_ENOUGH_TO_GO_WRONG = Duration.ofSeconds(8);

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aRecoveryThatIsInterruptedLeavesThemClosedEvenAfterARestart(int voters) throws Exception {
        try (var cluster = new InProcessCluster(root, voters)) {
            List<Address> nodes = cluster.addresses();
            cluster.record("kept");
            loseARun(cluster, true);
            cluster.start(nodes);

            nodes.forEach(
                    node -> cluster.send(node, new Request.AcceptRestore()).join());
            assertThat(firstAnswer(cluster)).isInstanceOf(Reply.NotYet.class);
            assertThat(cluster.answersWithin(LONG_ENOUGH_TO_GO_WRONG)).isFalse();
            cluster.kill(nodes);
            cluster.start(nodes);
            assertThat(firstAnswer(cluster)).isInstanceOf(Reply.NotYet.class);

            try (Recovery recovery = Recoveries.survey(cluster.config, List.of())) {
                assertThat(recovery.carryOut(0).status().generation()).isEqualTo(ClusterGeneration.FIRST);
            }
            cluster.kill(nodes);
            cluster.start(nodes);
            cluster.record("new");
            assertThat(cluster.client.status().runs()).extracting(RunStatus::id).containsExactly(1L, 1002L);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void theyNoticeABackupThatLacksOnlyTheLastMoment(int voters) throws Exception {
        try (var cluster = new InProcessCluster(root, voters)) {
            loseARun(cluster, false);

            cluster.start(cluster.addresses());

            assertThat(cluster.answersWithin(LONG_ENOUGH_TO_GO_WRONG)).isFalse();
        }
    }

    @Test
    void aClientIsToldOfNothingThatCannotBeNoted() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Path mirror = settledMirrorOf(cluster.addresses().getFirst(), cluster);
            Files.delete(mirror);
            Files.createDirectory(mirror);

            InProcessCluster.await(() -> {
                Reply reply = cluster.ask(new Request.SkipRuns(7));
                assertThat(reply).isNotEqualTo(new Reply.Done());
                return reply instanceof Reply.NotYet(String why) && why.contains("--state");
            });

            Files.delete(mirror);
            assertThat(cluster.client.status().lastRun()).isEqualTo(7);
        }
    }

    /** Whoever opens a named pipe to read it waits for a writer. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aNoteThatHangsHoldsUpNothingElseOnItsNode() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            Path mirror = settledMirrorOf(cluster.client.status().leader().address(), cluster);
            Path pipe = root.resolve("pipe");
            assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                    .isZero();
            Files.move(pipe, mirror, StandardCopyOption.ATOMIC_MOVE);
            try {
                for (String name : List.of("first", "second", "third")) {
                    cluster.record(name);
                    cluster.awaitWatermarks();
                }
            } finally {
                try (var _ = new RandomAccessFile(mirror.toFile(), "rw")) {
                    Files.delete(mirror);
                }
            }
        }
    }

    @Test
    void aServerThatCanKeepNoNoteDoesNotStart() throws IOException {
        Address address = FreePorts.onLoopback(1).getFirst();
        NodeSettings settings = new NodeSettings(
                        ClusterConfig.onLoopback(List.of(address)),
                        address,
                        "only",
                        root.resolve("data"),
                        1,
                        false,
                        false)
                .withState(Files.createFile(root.resolve("no folder")));

        assertThatThrownBy(() -> Node.start(settings).close()).hasMessageContaining("--state");
        Node.start(settings.withRole(true, "")).close();
    }

    /** A node whose notes are taken away and put back stands for the earlier version, which knows nothing of them. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theNoteOfAnUpgradeCountsUnlessTheEarlierVersionWentOnFromItsBackup(boolean wentOn, @TempDir Path aside)
            throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            List<Address> nodes = cluster.addresses();
            Address node = nodes.getFirst();
            cluster.awaitWatermarks();
            Path backup = cluster.backUp(node);
            for (int term = 0; term < 3; term++) {
                cluster.kill(nodes);
                cluster.start(nodes);
                cluster.awaitSettled(1);
            }
            var _ = settledMirrorOf(node, cluster);
            cluster.kill(nodes);
            cluster.restoreOnlyTheData(node, backup);
            if (wentOn) {
                moveNotes(root, aside);
                cluster.start(nodes);
                cluster.record("later");
                cluster.awaitWatermarks();
                cluster.kill(nodes);
                moveNotes(aside, root);
            }
            for (String end : List.of("", ".mirror")) {
                Path watermark = cluster.data(node).resolve("format-" + FolderFormat.CURRENT + end);
                Files.move(watermark, watermark.resolveSibling("format-8" + end));
            }

            cluster.start(nodes);

            if (wentOn) {
                assertThat(cluster.recorded()).containsExactly("later");
            } else {
                assertThat(cluster.answersWithin(LONG_ENOUGH_TO_GO_WRONG)).isFalse();
            }
        }
    }

    /** Leaves the nodes stopped, with data folders that lack a run of which a client was told. */
    private void loseARun(InProcessCluster cluster, boolean atLeisure) throws Exception {
        Map<Address, Path> backups = new HashMap<>();
        cluster.awaitWatermarks();
        for (Address node : cluster.addresses()) {
            backups.put(node, cluster.backUp(node));
        }
        cluster.record("lost");
        if (atLeisure) {
            var _ = settledMirrorOf(cluster.addresses().getFirst(), cluster);
        }
        cluster.kill(cluster.addresses());
        for (Address node : cluster.addresses()) {
            cluster.restoreOnlyTheData(node, backups.get(node));
        }
    }

    /** Returns the second copy of a node's note, once the node has had time to write all that it has to. */
    private Path settledMirrorOf(Address node, InProcessCluster cluster) throws Exception {
        InProcessCluster.await(() -> cluster.ask(new Request.SkipRuns(0)) instanceof Reply.Done);
        cluster.awaitWatermarks();
        Thread.sleep(Duration.ofSeconds(2));
        try (var notes = Files.newDirectoryStream(root, "progress-*_" + node.port() + ".mirror")) {
            return notes.iterator().next();
        }
    }

    private static void moveNotes(Path from, Path to) throws IOException {
        try (var notes = Files.newDirectoryStream(from, "progress-*")) {
            for (Path note : notes) {
                Files.move(note, to.resolve(note.getFileName()), StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    private static Reply firstAnswer(InProcessCluster cluster) {
        var answer = new AtomicReference<Reply>();
        InProcessCluster.await(() -> {
            answer.set(cluster.ask(new Request.Status()));
            return answer.get() instanceof Reply.Status || answer.get() instanceof Reply.NotYet;
        });
        return answer.get();
    }
}
