package idem.bench.trial;

import idem.bench.faults.Saboteur;
import idem.bench.faults.Schedule;
import idem.bench.faults.SickNodes;
import idem.bench.history.Event;
import idem.bench.history.History;
import idem.bench.jobs.Job;
import idem.cluster.client.ClusterClient;
import idem.cluster.local.LocalCluster;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.Faults;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import idem.verifier.outcome.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Runs jobs on a cluster that is up. Beside the submitter, one client notes when each result is saved. Under faults,
 * another keeps reading all of them back, and a third offers a racy program. A new client reads them all at the end.
 *
 * @param links what the nodes were started with
 * @param folder for the submitters' logs and results
 * @param patience how long a run may go without saving a result before it counts as stuck
 * @param counting whether to ask the nodes for their counters as the run goes, and not only after it
 */
public record Trial(LocalCluster cluster, Faults links, Path folder, Duration patience, boolean counting) {
    private static final Duration WATCH = Duration.ofMillis(500);
    private static final Duration REREAD_PAUSE = Duration.ofSeconds(1);
    private static final Duration COUNT_PAUSE = Duration.ofMillis(20);

    public Report run(Job job, Schedule schedule) throws IOException, InterruptedException {
        return run(job, schedule, SickNodes.none());
    }

    /** The {@code sick} nodes are made well once the run has stopped. */
    public Report run(Job job, Schedule schedule, SickNodes sick) throws IOException, InterruptedException {
        try (ClusterClient client = ClusterClient.connect(cluster.config());
                ClusterClient second = ClusterClient.connect(cluster.config())) {
            List<Long> earlierRuns = runsOf(client);
            History history = new History(System::nanoTime);
            sick.submitted();
            try (Submitter submitter = submit(job.name(), job.input());
                    Chores chores = new Chores()) {
                Meter meter = new Meter(cluster.nodes(), submitter.process());
                long run = submitter.awaitRunId();
                history.add(new Event.Accepted(run));
                Saboteur saboteur = new Saboteur(cluster, links, sick, second, run, history);
                if (!schedule.equals(Schedule.NONE)) {
                    chores.once(() -> saboteur.play(schedule));
                    chores.repeat(REREAD_PAUSE, new Reader(second, run, history)::readAll);
                    chores.once(() -> offerRacy(job.input(), history));
                }
                SortedMap<Integer, Map<String, Long>> counters = new ConcurrentSkipListMap<>();
                if (counting) {
                    chores.repeat(COUNT_PAUSE, () -> count(second, run, counters));
                }
                RunStatus status;
                Cost cost;
                try {
                    status = follow(client, run, history, chores);
                } finally {
                    cost = meter.stop();
                    saboteur.stop();
                }
                Outcome outcome = status.phase() == Phase.FINISHED ? client.outcome(status) : null;
                history.add(new Event.Ended(status.phase(), status.error(), outcome));
                sick.close();
                chores.finish();
                if (status.phase() != Phase.RUNNING) {
                    history.add(submitter.awaitExit());
                }
                audit(run, earlierRuns, history);
                count(second, run, counters);
                return new Report(history, submitter.seconds(), cost, status, counters, sick.suffered());
            }
        }
    }

    private Submitter submit(String program, Path input) throws IOException {
        return new Submitter(program, input, cluster.folder(), Files.createTempDirectory(folder, program + "-"));
    }

    private RunStatus follow(ClusterClient client, long run, History history, Chores chores)
            throws IOException, InterruptedException {
        long lastNewsNs = history.nowNs();
        for (int known = 0; ; ) {
            Reply.Watched news = client.watch(run, known, WATCH);
            for (SavedResult result : news.results()) {
                history.add(new Event.Saved(Reader.named(result)));
                lastNewsNs = history.nowNs();
                known++;
            }
            chores.throwIfFailed();
            boolean stopped = news.status().phase() != Phase.RUNNING
                    && known >= news.status().results();
            if (stopped || history.nowNs() - lastNewsNs > patience.toNanos()) {
                return news.status();
            }
        }
    }

    private void offerRacy(Path input, History history) throws IOException, InterruptedException {
        try (Submitter submitter = submit("racy", input)) {
            int exitCode = submitter.awaitExit().exitCode();
            history.add(
                    submitter.foundNoCluster()
                            ? new Event.Unanswered("no node took the racy program's submitter")
                            : new Event.OfferedRacy(exitCode));
        }
    }

    private static void count(ClusterClient client, long run, Map<Integer, Map<String, Long>> counters) {
        client.counters(run)
                .forEach((node, counts) -> counters.computeIfAbsent(node.node(), _ -> new TreeMap<>())
                        .putAll(counts));
    }

    private void audit(long run, List<Long> earlierRuns, History history) throws IOException {
        try (ClusterClient fresh = ClusterClient.connect(cluster.config())) {
            Map<String, byte[]> results = new Reader(fresh, run, history).readAll();
            List<Long> newRuns = runsOf(fresh).stream()
                    .filter(id -> !earlierRuns.contains(id))
                    .toList();
            history.add(new Event.Audited(newRuns, results));
        }
    }

    private static List<Long> runsOf(ClusterClient client) {
        return client.status().runs().stream().map(RunStatus::id).toList();
    }
}
