package idem.bench;

import idem.bench.faults.LoseObjects;
import idem.bench.faults.Schedule;
import idem.bench.history.Promises;
import idem.bench.history.Violation;
import idem.bench.jobs.Answers;
import idem.bench.jobs.Job;
import idem.bench.jobs.Workload;
import idem.bench.trial.Report;
import idem.bench.trial.Trial;
import idem.cli.cluster.LocalOptions;
import idem.cli.cluster.Training;
import idem.cluster.client.ClusterClient;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.NodeOptions;
import idem.cluster.transport.Faults;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bench/run filled}. */
@Command(name = "filled", description = "Compare a large future that is passed on filled with one that is not yet.")
final class FilledCommand implements Callable<Integer> {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final List<Shape> SHAPES =
            List.of(new Shape(16, 200, 1), new Shape(16, 200, 200), new Shape(1, 50_000, 50_000));

    /** The value is on its way from its caller's node, or about to be. */
    private static final Schedule LOSE_CALLER = new LoseObjects(List.of("origin"), "filled.txt");

    @Mixin
    private LocalOptions local = new LocalOptions();

    @Option(names = "--pairs", paramLabel = "N", description = "How often to run each side, in turn (default: 3).")
    private int pairs = 3;

    @Option(names = "--kill", description = "Kill the caller's node and wipe its disk, once the future is filled.")
    private boolean kill;

    private record Shape(int mebibytes, int holders, int readers) {
        Map<String, String> settings(boolean filled) {
            Map<String, String> settings = new HashMap<>();
            settings.put("value_bytes", Integer.toString(mebibytes << 20));
            settings.put("holders", Integer.toString(holders));
            settings.put("forwarders", Integer.toString(holders / 50));
            settings.put("readers", Integer.toString(readers));
            settings.put("filled", filled ? "1" : "0");
            return settings;
        }

        @Override
        public String toString() {
            return mebibytes + " MiB to " + holders + " holders, read by " + readers;
        }
    }

    /** The bytes are all that came to the nodes that are left, checkpoints included. A killed hub would hide what it sent. */
    private record Figures(double seconds, long bytes, long peakMiB, boolean killedInTime) {
        @Override
        public String toString() {
            return Printout.format(
                    "%.2f s, %d MB, peak %d MiB%s",
                    seconds, bytes / 1_000_000, peakMiB, killedInTime ? ", killed before the end" : "");
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Training.beforeStarting(local.nodes());
        double worstTime = 0;
        double worstBytes = 0;
        for (Shape shape : SHAPES) {
            for (int pair = 0; pair < pairs; pair++) {
                Figures unfilled = run(shape.settings(false));
                Figures filled = run(shape.settings(true));
                Printout.line("%s: unfilled %s; filled %s", shape, unfilled, filled);
                worstTime = Math.max(worstTime, filled.seconds() / unfilled.seconds());
                worstBytes = Math.max(worstBytes, (double) filled.bytes() / (double) unfilled.bytes());
            }
        }
        Printout.line("every byte is right, and no promise was broken");
        Printout.line("worst_time_ratio=%.2f worst_bytes_ratio=%.2f", worstTime, worstBytes);
        return 0;
    }

    private Figures run(Map<String, String> settings) throws IOException, InterruptedException {
        NodeOptions options = local.forEachOf(local.nodes());
        try (Workspace workspace = new Workspace();
                LocalCluster cluster = workspace.startCluster(local.nodes(), options);
                ClusterClient client = ClusterClient.connect(cluster.config())) {
            Job job = Workload.FANOUT.prepare(
                    0, settings, Files.createDirectory(workspace.folder().resolve("input")));
            Faults links = Objects.requireNonNullElse(options.faults(), Faults.NONE);
            Report report = new Trial(cluster, links, workspace.folder(), PATIENCE, false)
                    .run(job, kill ? LOSE_CALLER : Schedule.NONE);
            long bytes = client.counters(report.status().id()).values().stream()
                    .mapToLong(counts -> counts.getOrDefault("net.bytesReceived", 0L))
                    .sum();
            List<Violation> violations =
                    Promises.brokenIn(report.history(), Answers.inUsersCache().ofReference(job));
            if (!violations.isEmpty()) {
                throw new IllegalStateException("with " + settings + ", promises were broken: " + violations);
            }
            workspace.discard();
            String timeline = report.history().timeline();
            int struck = timeline.indexOf(",fault,");
            boolean killedInTime = struck >= 0 && struck < timeline.indexOf("fanout.csv");
            return new Figures(report.seconds(), bytes, report.cost().peakMiB(), killedInTime);
        }
    }
}
