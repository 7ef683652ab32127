package idem.bench;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bench.faults.StandardFaults;
import idem.bench.jobs.Answer;
import idem.bench.jobs.Answers;
import idem.bench.jobs.Job;
import idem.bench.jobs.Workload;
import idem.cluster.client.ClusterClient;
import idem.cluster.local.LocalCluster;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.Faults;
import idem.engine.run.Phase;
import idem.examples.fanout.Fanout;
import idem.examples.firehose.Firehose;
import idem.examples.hello.Hello;
import idem.examples.stencil.Stencil;
import idem.examples.tally.Tally;
import idem.examples.tree.Tree;
import idem.oasis.Oasis;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every example gives the reference's bytes and receipt on real processes, over good links and bad. */
@Timeout(600)
class ExamplesTest {
    private static final Faults BAD_LINKS = StandardFaults.LINKS.withResets(0.2);
    private static final Map<Job, Answer> ANSWERS = new LinkedHashMap<>();

    @BeforeAll
    static void askTheReference(@TempDir Path folder) throws IOException {
        Path nothing = Files.createDirectory(folder.resolve("nothing"));
        List<Job> jobs = new ArrayList<>();
        for (var program : List.of(Hello.class, Tree.class, Stencil.class, Tally.class, Fanout.class, Firehose.class)) {
            jobs.add(new Job(program, nothing, "", ""));
        }
        jobs.add(Workload.TANGLE.prepare(0, Map.of(), folder.resolve("tangle")));
        jobs.add(Workload.SMALL.prepare(2, Map.of(), folder.resolve("catloss")));
        jobs.add(new Job(Oasis.class, OasisInput.write(folder.resolve("oasis")), "", ""));
        for (Job job : jobs) {
            ANSWERS.put(job, new Answers(folder.resolve("answers")).ofReference(job));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 16})
    void matchTheReference(int nodes) throws IOException, InterruptedException {
        try (LocalCluster cluster = LocalCluster.start(nodes, SmallNodes.with(Faults.NONE));
                ClusterClient client = ClusterClient.connect(cluster.config())) {
            runAll(client);
            if (nodes > 1) {
                cluster.nodes().forEach(node -> cluster.inject(node, BAD_LINKS).join());
                runAll(client);
            }
        }
    }

    /** They share the cluster at the same time, which is quicker, and harder on it. */
    private static void runAll(ClusterClient client) {
        Map<Job, Long> runs = new LinkedHashMap<>();
        ANSWERS.keySet().forEach(job -> runs.put(job, client.submit(job.name(), job.check(), new byte[0], Map.of())));
        ANSWERS.forEach((job, answer) -> {
            Map<String, byte[]> results = new TreeMap<>();
            RunStatus status =
                    client.await(runs.get(job), saved -> results.put(saved.name(), client.fetch(saved)), _ -> {});
            assertThat(status.phase()).as(job.name() + ": " + status.error()).isEqualTo(Phase.FINISHED);
            assertThat(answer.difference(results)).as(job.name()).isEmpty();
            assertThat(client.outcome(status).receipt()).as(job.name()).isEqualTo(answer.receipt());
        });
    }
}
