package idem.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.cluster.consensus.ratis.MirroredFile;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.Address;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import idem.verifier.outcome.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery of real nodes has a run compute again what no disk has a copy of. */
class RecomputingTest {
    @TempDir
    Path root;

    public static final class SquaresAfterAWhile implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("square-*");
            wiring.create("squarer", RunsTest.Task.class, () -> {
                        long value = 1;
                        for (long step = 0; step < 3_000_000_000L && value != 0; step++) {
                            value = value * 3 | 1;
                        }
                        LostGroupTest.publishSquares(results);
                    })
                    .start();
        }
    }

    public static final class NotesAfterAWhile implements Program {
        static final int NOTES = 2_500;

        @Override
        public void wire(Wiring wiring) {
            Publisher results = wiring.publisher("note-*");
            wiring.create("writer", RunsTest.Task.class, () -> {
                        long value = 1;
                        for (long step = 0; step < 1_500_000_000L && value != 0; step++) {
                            value = value * 3 | 1;
                        }
                        for (int note = 0; note < NOTES; note++) {
                            results.publish("note-" + note, "note-" + note);
                        }
                    })
                    .start();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunThatASurvivingVoterHasAsFinishedComputesWhatARestoreTook(boolean groupIsLost) throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            List<Address> nodes = cluster.addresses();
            long run = RunsTest.submit(cluster, SquaresAfterAWhile.class);
            cluster.kill(nodes);
            Map<Address, Path> backups = new HashMap<>();
            for (Address node : nodes.subList(0, 2)) {
                backups.put(node, cluster.backUp(node));
            }
            cluster.start(nodes);
            RunStatus first = cluster.client.await(run, _ -> {}, _ -> {});
            Outcome outcome = cluster.client.outcome(first);
            List<SavedResult> results = cluster.client.results(run);
            cluster.kill(nodes);
            for (Map.Entry<Address, Path> backup : backups.entrySet()) {
                cluster.restore(backup.getKey(), backup.getValue());
            }
            erase(results.getFirst().sha256());
            erase(Objects.requireNonNull(first.outcome()).sha256());
            // The survivor stands for one that was not restarted for the backup.
            MirroredFile.delete(cluster.data(nodes.getLast()).resolve("starts"));
            cluster.start(groupIsLost ? nodes.subList(1, 3) : nodes);
            if (!groupIsLost) {
                assertThat(cluster.awaitSettled(3).runs().getFirst().phase()).isEqualTo(Phase.FINISHED);
            }

            LostGroupTest.recover(cluster);

            RunStatus again = cluster.client.await(run, _ -> {}, _ -> {});
            InProcessCluster.await(() -> cluster.client.unreachable(run).isEmpty());
            assertThat(again.phase()).isEqualTo(Phase.FINISHED);
            assertThat(again.requeues()).isZero();
            assertThat(LostGroupTest.fetchAll(cluster, run)).isEqualTo(LostGroupTest.SQUARES);
            assertThat(cluster.client.outcome(again)).usingRecursiveComparison().isEqualTo(outcome);
        }
    }

    /** They are more than one entry of a recovery lists, and a replay may pack them otherwise. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesOneThatHasLostAPack(boolean groupIsLost) throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            List<Address> nodes = cluster.addresses();
            long run = RunsTest.submit(cluster, NotesAfterAWhile.class);
            cluster.kill(nodes);
            Map<Address, Path> backups = new HashMap<>();
            for (Address node : nodes.subList(0, 2)) {
                backups.put(node, cluster.backUp(node));
            }
            cluster.start(nodes);
            cluster.client.await(run, _ -> {}, _ -> {});
            SavedResult lost = cluster.client.results(run).get(NotesAfterAWhile.NOTES / 3);
            assertThat(lost.isPacked()).isTrue();
            cluster.kill(nodes);
            for (Map.Entry<Address, Path> backup : backups.entrySet()) {
                cluster.restore(backup.getKey(), backup.getValue());
            }
            erase(lost.firstChunk().sha256());
            cluster.start(groupIsLost ? nodes.subList(1, 3) : nodes);

            LostGroupTest.recover(cluster);

            assertThat(cluster.client.await(run, _ -> {}, _ -> {}).phase()).isEqualTo(Phase.FINISHED);
            InProcessCluster.await(() -> cluster.client.unreachable(run).isEmpty());
            assertThat(cluster.client.results(run))
                    .hasSize(NotesAfterAWhile.NOTES)
                    .allSatisfy(note -> assertThat(cluster.client.fetch(note))
                            .asString(UTF_8)
                            .isEqualTo(note.name()));
        }
    }

    @Test
    void aResultFromBeforeTheCheckpointIsComputedAgainToo() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            long run = RunsTest.submit(cluster, LostGroupTest.SquaresAndThenNoEnd.class);
            InProcessCluster.await(() -> cluster.client.results(run).size() == 3);
            long savedIn = cluster.client.status().runs().getFirst().committedEpoch();
            cluster.awaitStatus(status -> status.runs().getFirst().committedEpoch() > savedIn + 2);
            String gone = cluster.client.results(run).getFirst().sha256();
            cluster.kill(cluster.addresses());
            erase(gone);
            cluster.start(cluster.addresses());
            InProcessCluster.await(() -> !cluster.client.unreachable(run).isEmpty());

            LostGroupTest.recover(cluster);

            InProcessCluster.await(() -> cluster.client.unreachable(run).isEmpty());
            assertThat(LostGroupTest.fetchAll(cluster, run)).isEqualTo(LostGroupTest.SQUARES);
        }
    }

    private void erase(String sha256) throws IOException {
        try (Stream<Path> files = Files.walk(root)) {
            for (Path copy : files.filter(file -> file.endsWith(sha256)).toList()) {
                Files.delete(copy);
            }
        }
    }
}
