package idem.bench;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bench.faults.StandardFaults;
import idem.bench.jobs.Answer;
import idem.bench.jobs.Answers;
import idem.bench.jobs.Job;
import idem.bench.jobs.Workload;
import idem.cluster.client.ClusterClient;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.LocalNode;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.Faults;
import idem.cluster.transport.Sha256;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The whole cluster dies in the middle of a run, and comes back without any copy of some of its blobs. */
@Timeout(300)
class LostCopiesTest {
    private static final Map<String, String> SETTINGS =
            Map.of("width", "3", "height", "3", "steps", "2000", "report_every", "20");

    /** Each step waits for a message from another node, so no machine is fast enough to finish before the kill. */
    private static final Faults LINKS = StandardFaults.LINKS;

    @TempDir
    Path folder;

    private Answer answer;
    private LocalCluster cluster;
    private ClusterClient client;
    private long run;
    private List<SavedResult> savedBefore;

    @BeforeEach
    void killEveryNodeAfterACheckpoint() throws IOException, InterruptedException {
        Job job = Workload.STENCIL.prepare(0, SETTINGS, folder.resolve("input"));
        answer = new Answers(folder.resolve("answers")).ofReference(job);
        cluster = LocalCluster.start(3, SmallNodes.with(LINKS));
        client = ClusterClient.connect(cluster.config());
        run = client.submit(job.name(), job.check(), new byte[0], Map.of());
        RunStatus status = client.watch(run, 0, Duration.ofMinutes(1)).status();
        while (status.committedEpoch() == 0) {
            status = client.watch(run, status.results(), Duration.ofSeconds(1)).status();
        }
        savedBefore = client.results(run);
        for (LocalNode node : cluster.nodes()) {
            node.kill();
        }
        assertThat(savedBefore).isNotEmpty().hasSizeLessThan(answer.results());
    }

    @AfterEach
    void stop() {
        client.close();
        cluster.close();
    }

    @Test
    void lostCheckpointsAreComputedAgain() throws IOException, InterruptedException {
        RunStatus status = restartWithout(copy -> copy.contains("_"));

        assertThat(status.phase()).as(status.error()).isEqualTo(Phase.FINISHED);
        assertThat(answer.difference(readAll())).isEmpty();
        assertThat(client.outcome(status).receipt()).isEqualTo(answer.receipt());
    }

    @Test
    void withTheInputLostTooTheRunFailsAndSavesNothingNew() throws IOException, InterruptedException {
        Set<String> publishedBefore = new HashSet<>();
        copies().forEach(copy -> publishedBefore.add(copy.getFileName().toString()));
        publishedBefore.retainAll(answer.hashes().values());

        RunStatus status = restartWithout(copy -> !publishedBefore.contains(copy));

        assertThat(status.phase()).isEqualTo(Phase.FAILED);
        assertThat(status.error()).contains("every copy");
        Map<String, byte[]> results = readAll();
        assertThat(results.keySet())
                .containsAll(savedBefore.stream().map(SavedResult::name).toList());
        results.forEach((name, bytes) -> assertThat(Sha256.of(bytes))
                .isEqualTo(answer.hashes().get(name))
                .isIn(publishedBefore));
    }

    private RunStatus restartWithout(Predicate<String> lost) throws IOException, InterruptedException {
        List<Path> doomed = copies().stream()
                .filter(copy -> lost.test(copy.getFileName().toString()))
                .toList();
        assertThat(doomed).isNotEmpty();
        for (Path copy : doomed) {
            Files.delete(copy);
        }
        for (LocalNode node : cluster.nodes()) {
            cluster.restart(node);
        }
        return client.await(run, _ -> {}, _ -> {});
    }

    private List<Path> copies() throws IOException {
        try (Stream<Path> paths = Files.walk(cluster.folder())) {
            return paths.filter(path -> path.getParent().endsWith("copies")).toList();
        }
    }

    private Map<String, byte[]> readAll() {
        return client.results(run).stream().collect(Collectors.toMap(SavedResult::name, saved -> client.fetch(saved)));
    }
}
