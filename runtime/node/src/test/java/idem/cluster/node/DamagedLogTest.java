package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.index.IndexFollower;
import idem.cluster.index.ResultIndex;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.Address;
import idem.engine.run.Phase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage in the middle of a voter's log takes nothing that its clients were told of afterwards. */
@Execution(ExecutionMode.CONCURRENT)
class DamagedLogTest {
    private static final int SECTOR = 512;

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(bytes = {0, 0x55})
    void aRunThatWasQueuedAfterTheDamageGetsItsTurn(byte filling) throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            int sector = nextSector(cluster);
            String queued = cluster.client
                    .numbered(LostGroupTest.submitBehindALongQueue(cluster))
                    .identity();

            restartWithDamage(cluster, sector, filling);
            var runs = LostGroupTest.recover(cluster).status().runs();

            assertThat(runs)
                    .filteredOn(run -> run.identity().equals(queued))
                    .singleElement()
                    .extracting(RunStatus::error)
                    .isEqualTo("");
            long number = 0;
            for (RunStatus run : runs) {
                if (run.identity().equals(queued)) {
                    number = run.id();
                } else if (run.phase() == Phase.RUNNING) {
                    cluster.client.cancel(run.id());
                }
            }
            assertThat(cluster.client.await(number, _ -> {}, _ -> {}).phase()).isEqualTo(Phase.FINISHED);
            assertThat(LostGroupTest.fetchAll(cluster, number)).isEqualTo(LostGroupTest.SQUARES);
        }
    }

    /** The damage may be in the submission's own entry. */
    @Test
    void anAcceptedRunIsInTheIndexBeforeItsClientHearsOfIt() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Path index = DataFolder.indexIn(cluster.data(cluster.addresses().getFirst()));
            for (int round = 0; round < 3; round++) {
                long run = RunsTest.submit(cluster, LostGroupTest.SquaresAndThenNoEnd.class);

                assertThat(ResultIndex.read(index))
                        .anyMatch(listed -> listed.number() == run && listed.origin() != null);
                cluster.client.cancel(run);
            }
        }
    }

    @Test
    void aRunThatHadJustFinishedIsStillFinished() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            int sector = nextSector(cluster);
            long run = RunsTest.submit(cluster, LostGroupTest.Squares.class);
            assertThat(cluster.client.await(run, _ -> {}, _ -> {}).phase()).isEqualTo(Phase.FINISHED);

            restartWithDamage(cluster, sector, (byte) 0);

            assertThat(LostGroupTest.recover(cluster).status().runs())
                    .extracting(RunStatus::phase)
                    .containsExactly(Phase.FINISHED);
            assertThat(LostGroupTest.fetchAll(cluster, run)).isEqualTo(LostGroupTest.SQUARES);
        }
    }

    @Test
    void aRunThatWasDeletedWhileTheDamagedVoterWasDownStaysDeleted() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            int sector = nextSector(cluster);
            LeavingDisksTest.squares(cluster);
            long run = RunsTest.submit(cluster, LostGroupTest.Squares.class);
            String deleted = cluster.client.await(run, _ -> {}, _ -> {}).identity();
            cluster.kill(cluster.addresses().subList(0, 1));
            cluster.client.delete(deleted);
            cluster.kill(cluster.addresses().subList(1, 3));
            damage(cluster, sector, (byte) 0);
            cluster.start(cluster.addresses().subList(0, 2));

            LostGroupTest.recover(cluster);
            Path index = DataFolder.indexIn(cluster.data(cluster.addresses().getFirst()));
            InProcessCluster.await(() -> ResultIndex.read(index)
                    .noneMatch(listed -> listed.identity().equals(deleted)
                            && listed.lifecycle().serial().isKnown()));
            Thread.sleep(IndexFollower.meanGap(2).multipliedBy(3));

            assertThat(LostGroupTest.recover(cluster).status().runs())
                    .extracting(RunStatus::identity)
                    .hasSize(1)
                    .doesNotContain(deleted);
        }
    }

    private static int nextSector(InProcessCluster cluster) throws IOException {
        byte[] log = Files.readAllBytes(openSegment(cluster));
        int written = log.length;
        while (log[written - 1] == 0) {
            written--;
        }
        return Math.ceilDiv(written, SECTOR);
    }

    private static void restartWithDamage(InProcessCluster cluster, int sector, byte filling) throws IOException {
        cluster.kill(cluster.addresses());
        damage(cluster, sector, filling);
        cluster.start(cluster.addresses());
        assertThat(cluster.answersWithin(Duration.ofSeconds(6)))
                .as("it answers from the log's beginning")
                .isFalse();
    }

    private static void damage(InProcessCluster cluster, int sector, byte filling) throws IOException {
        byte[] log = Files.readAllBytes(openSegment(cluster));
        Arrays.fill(log, sector * SECTOR, (sector + 1) * SECTOR, filling);
        Files.write(openSegment(cluster), log);
    }

    private static Path openSegment(InProcessCluster cluster) throws IOException {
        Address node = cluster.addresses().getFirst();
        return cluster.logSegments(node).stream()
                .filter(file -> file.toString().contains("log_inprogress"))
                .findAny()
                .orElseThrow();
    }
}
