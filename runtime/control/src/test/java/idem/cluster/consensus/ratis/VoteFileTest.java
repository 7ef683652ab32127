package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.consensus.Fence;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.VoterId;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Real replicas, so these also fail if a new Ratis reads {@code raft-meta} otherwise, or tells of a leader later. */
@Timeout(60)
class VoteFileTest {
    @TempDir
    Path folder;

    @Test
    void aVoteIsInTheFileByTheTimeItIsGiven() throws IOException {
        try (var follower = new LoneFollower(folder)) {
            assertThat(follower.votesFor(1, 2)).isTrue();

            assertThat(new VoteFile(folder.resolve("vote"), true, _ -> {}).current())
                    .isEqualTo(new VoteFile.Vote(2, "0-1"));
        }
    }

    @Test
    void aVoteOutlastsTheLossOfRatissOwnFile() throws IOException {
        try (var follower = new LoneFollower(folder)) {
            assertThat(follower.votesFor(1, 2)).isTrue();
        }
        Files.write(ratisFile("raft-meta"), new byte[0]);

        try (var follower = new LoneFollower(folder)) {
            assertThat(follower.voter.report().term()).isEqualTo(2);
            assertThat(follower.votesFor(2, 2)).isFalse();
            assertThat(follower.votesFor(1, 2)).isTrue();
        }
    }

    @Test
    void aLeadersTermOutlastsItToo() throws IOException {
        try (var follower = new LoneFollower(folder)) {
            assertThat(follower.append(3).join()).isTrue();
        }
        Files.write(ratisFile("raft-meta"), new byte[0]);

        try (var follower = new LoneFollower(folder)) {
            assertThat(follower.voter.report().term()).isEqualTo(3);
        }
    }

    @Test
    void aReplicaThatElectsItselfRecordsItsTermBeforeItLogsAnything() throws IOException, InterruptedException {
        ClusterConfig config = ClusterConfig.onLoopback(FreePorts.onLoopback(1));
        List<VoterId> replicas = VoterId.founding(config);
        var diskWakes = new CompletableFuture<Void>();
        LoneFollower.stallLogsUntil(diskWakes);
        try (Transport transport = Transport.client(config);
                var voter = new RatisReplica(
                        replicas.getFirst(),
                        folder,
                        replicas,
                        1,
                        Fence.open(System::nanoTime),
                        new Calls(transport),
                        () -> {})) {
            try {
                while (voter.report().log().index() < 0) {
                    Thread.sleep(1);
                }
                assertThat(new VoteFile(folder.resolve("vote"), true, _ -> {}).current())
                        .isEqualTo(new VoteFile.Vote(1, replicas.getFirst().id()));
            } finally {
                CodeInjectionForTesting.remove(LoneFollower.LOG_WRITER_STARTS);
                diskWakes.complete(null);
            }
        }
    }

    /** Only a replica that has stopped is given room from its node's reserve. */
    @Test
    void aReplicaStopsIfRatisCannotWriteItsOwnFile() throws IOException, InterruptedException {
        try (var follower = new LoneFollower(folder)) {
            Files.createDirectories(ratisFile("raft-meta.tmp").resolve("in the way"));

            assertThat(follower.append(1).join()).isFalse();

            awaitStop(follower.voter);
        }
    }

    @Test
    void soDoesOneThatIsToldToStand() throws IOException, InterruptedException {
        try (var follower = new LoneFollower(folder)) {
            assertThat(follower.append(1).join()).isTrue();
            Files.createDirectories(ratisFile("raft-meta.tmp").resolve("in the way"));

            assertThatThrownBy(
                    () -> follower.voter.succeed(follower.voter.followed().orElseThrow()));

            awaitStop(follower.voter);
        }
    }

    @Test
    void soDoesOneThatStandsByItself() throws IOException, InterruptedException {
        ClusterConfig config = ClusterConfig.onLoopback(FreePorts.onLoopback(1));
        List<VoterId> replicas = VoterId.founding(config);
        try (Transport transport = Transport.client(config);
                var voter = new RatisReplica(
                        replicas.getFirst(),
                        folder,
                        replicas,
                        1,
                        Fence.open(System::nanoTime),
                        new Calls(transport),
                        () -> {})) {
            while (voter.leadingTerm() < 0) {
                Thread.sleep(10);
            }
            Files.createDirectories(ratisFile("raft-meta.tmp").resolve("in the way"));

            var _ = voter.handOver(null);

            awaitStop(voter);
        }
    }

    /** Opening a named pipe waits for a reader. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void oneWhoseWriteIsOnlySlowDoesNot() throws IOException, InterruptedException {
        try (var follower = new LoneFollower(folder)) {
            Path pipe = ratisFile("raft-meta.tmp");
            assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                    .isZero();
            var _ = follower.append(1);
            try {
                for (int look = 0; look < 250; look++) {
                    assertThat(follower.voter.isAlive()).isTrue();
                    Thread.sleep(20);
                }
            } finally {
                Files.readAllBytes(pipe);
            }
        }
    }

    @Test
    void ratisStillHasTheMethodsByWhichASlowWriteIsKnown() throws ClassNotFoundException {
        String impl = "org.apache.ratis.server.impl.";
        assertThat(Stream.of(Class.forName(impl + "ServerState"), Class.forName(impl + "RaftServerImpl"))
                        .flatMap(type -> Stream.of(type.getDeclaredMethods()))
                        .map(Method::getName))
                .containsAll(RatisReplica.TERM_WRITERS);
    }

    private static void awaitStop(RatisReplica voter) throws InterruptedException {
        while (voter.isAlive()) {
            Thread.sleep(20);
        }
    }

    private Path ratisFile(String name) {
        return folder.resolve(new UUID(0, 1).toString(), "current", name);
    }
}
