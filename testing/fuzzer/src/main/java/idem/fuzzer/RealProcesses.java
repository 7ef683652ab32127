package idem.fuzzer;

import idem.cluster.client.ClusterClient;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.LocalNode;
import idem.cluster.local.NodeOptions;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import idem.testkit.simulation.Coverage;
import idem.testkit.simulation.Dice;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Verdict;
import idem.testkit.simulation.Violation;
import idem.testkit.simulation.Violation.Promise;
import idem.verifier.program.CheckedProgram;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Runs a program on four node processes, and kills or pauses one of them every second or two. */
final class RealProcesses {
    private static final int NODES = 4;
    private static final int FAULTS = 4;
    private static final Duration LIMIT = Duration.ofSeconds(150);

    private RealProcesses() {}

    static Verdict run(CheckedProgram program, Subject subject, long seed) throws IOException, InterruptedException {
        var dice = new Dice(seed);
        var coverage = new Coverage();
        try (var cluster = LocalCluster.start(
                        NODES, NodeOptions.sharing(NODES).withCores(3).withHeapMiB(700));
                var client = ClusterClient.connect(cluster.config())) {
            long run = client.submit("maze", program, new byte[0], Map.of());
            for (int left = FAULTS; left > 0; left--) {
                if (await(client, run, Duration.ofMillis(dice.between(300, 3000)))
                                .phase()
                        == Phase.RUNNING) {
                    strike(cluster, dice, coverage);
                }
            }
            return new Verdict(seed, judge(client, await(client, run, LIMIT), subject), coverage, 0);
        }
    }

    private static void strike(LocalCluster cluster, Dice dice, Coverage coverage)
            throws IOException, InterruptedException {
        LocalNode node = dice.pick(cluster.nodes());
        if (dice.oneIn(2)) {
            coverage.count("pauses");
            node.pause();
            Thread.sleep(dice.between(1000, 1900));
            node.resume();
        } else {
            coverage.count("kills");
            node.kill();
            Thread.sleep(1000);
            cluster.restart(node);
        }
    }

    /** Returns the run's status once it has stopped, or the time is up. */
    private static RunStatus await(ClusterClient client, long run, Duration time) {
        long endNs = System.nanoTime() + time.toNanos();
        int known = 0;
        while (true) {
            var news = client.watch(run, known, Duration.ofMillis(100));
            known += news.results().size();
            if (news.status().phase() != Phase.RUNNING || System.nanoTime() - endNs > 0) {
                return news.status();
            }
        }
    }

    private static List<Violation> judge(ClusterClient client, RunStatus status, Subject subject) {
        if (status.phase() == Phase.RUNNING) {
            return List.of(new Violation(
                    Promise.PROGRESS, "the run had not ended " + LIMIT.toSeconds() + " s after its last fault"));
        }
        if (status.outcome() == null) {
            return List.of(new Violation(Promise.P5, "the run failed: " + status.error()));
        }
        List<SavedResult> results = client.results(status.id());
        for (SavedResult result : results) {
            if (!Arrays.equals(client.fetch(result), subject.results().get(result.name()))) {
                return List.of(new Violation(Promise.P1, "the fetched " + result.name() + " is not the reference's"));
            }
        }
        return Answers.compare(subject, results, client.outcome(status));
    }
}
