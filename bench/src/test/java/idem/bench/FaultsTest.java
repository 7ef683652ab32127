package idem.bench;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bench.faults.LoseObjects;
import idem.bench.faults.RandomFaults;
import idem.bench.faults.Schedule;
import idem.bench.faults.StandardFaults;
import idem.bench.history.Event;
import idem.bench.history.Promises;
import idem.bench.jobs.Answer;
import idem.bench.jobs.Answers;
import idem.bench.jobs.Job;
import idem.bench.jobs.Workload;
import idem.bench.trial.Report;
import idem.bench.trial.Trial;
import idem.cluster.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real processes die under load, and what the clients saw is checked against every promise. */
@Timeout(600)
class FaultsTest {
    private static final int NODES = 5;
    private static final int LEAST_FAULTS = 8;

    @TempDir
    Path folder;

    private Workspace workspace;
    private LocalCluster cluster;

    @BeforeEach
    void start() throws IOException, InterruptedException {
        workspace = new Workspace();
        cluster = workspace.startCluster(NODES, SmallNodes.with(StandardFaults.LINKS));
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
        workspace.close();
    }

    /** A faster machine gets through a run in fewer faults, so it gets more runs. */
    @Test
    void theMainJobSurvivesRandomFaults() throws IOException, InterruptedException {
        Job job = Workload.SMALL.prepare(3, Map.of("samples", "2000", "years_per_period", "5"), input());
        int faults = 0;
        int recoveries = 0;
        for (long seed = 1; faults < LEAST_FAULTS; seed++) {
            Report report = run(job, new RandomFaults(job, seed, 3));
            faults += report.history().all(Event.Struck.class).size();
            recoveries += report.status().recoveries();
        }

        assertThat(recoveries).isPositive();
        workspace.discard();
    }

    @Test
    void fanoutSurvivesLosingTheFuturesHomeAndAForwarderBeforeTheFill() throws IOException, InterruptedException {
        Job job = Workload.FANOUT.prepare(
                0, Map.of("holders", "2000", "forwarders", "100", "work", "500000000"), input());
        Report report = run(job, new LoseObjects(List.of("origin", "forwarder-0"), "held.txt"));

        assertThat(report.history().timeline()).containsSubsequence("held.txt", ",fault,", "filled.txt");
        assertThat(report.status().recoveries()).isPositive();
        workspace.discard();
    }

    private Path input() {
        return folder.resolve("input");
    }

    private Report run(Job job, Schedule schedule) throws IOException, InterruptedException {
        Answer answer = new Answers(folder.resolve("answers")).ofReference(job);
        Report report = new Trial(cluster, StandardFaults.LINKS, workspace.folder(), Duration.ofMinutes(2), false)
                .run(job, schedule);
        assertThat(Promises.brokenIn(report.history(), answer))
                .as(report.history().timeline())
                .isEmpty();
        return report;
    }
}
