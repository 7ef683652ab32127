package idem.bench;

import idem.api.Program;
import idem.bench.jobs.Answer;
import idem.bench.jobs.BadNeighbour;
import idem.bench.jobs.Job;
import idem.bench.jobs.Workload;
import idem.bench.trial.Meter;
import idem.cli.cluster.LocalOptions;
import idem.cluster.client.ClusterClient;
import idem.cluster.local.LocalCluster;
import idem.cluster.protocol.RunStatus;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code bench/run neighbours}. */
@Command(name = "neighbours", description = "Run a workload alone, beside an endless loop, and beside a memory eater.")
final class NeighboursCommand implements Callable<Integer> {
    private static final Duration IDLE_SAMPLE = Duration.ofSeconds(2);

    @Parameters(paramLabel = "WORKLOAD", description = "One that saves results as it goes.")
    private Workload workload = Workload.SMALL;

    @Mixin
    private LocalOptions local = new LocalOptions();

    @Mixin
    private JobOptions input = new JobOptions();

    private final List<Long> runs = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (Workspace workspace = new Workspace();
                LocalCluster cluster = workspace.startCluster(local.nodes(), local.forEachOf(local.nodes()));
                ClusterClient client = ClusterClient.connect(cluster.config())) {
            Job job = input.prepare(workload, workspace.folder());
            Answer answer = input.answer(workload, job);
            runBeside(client, job, List.of());
            runBeside(client, job, List.of(BadNeighbour.Looping.class));
            printLoad(cluster);
            runBeside(client, job, List.of(BadNeighbour.Hoarding.class));
            printLoad(cluster);
            boolean right = true;
            for (long run : runs) {
                Map<String, byte[]> results = new TreeMap<>();
                client.results(run).forEach(saved -> results.put(saved.name(), client.fetch(saved)));
                Optional<String> difference = answer.difference(results);
                Printout.line("run %d: %s", run, difference.orElse("every byte is right"));
                right &= difference.isEmpty();
            }
            if (right) {
                workspace.discard();
            }
            return right ? 0 : 1;
        }
    }

    /** The neighbours start at the job's first result, and are cancelled after its last. */
    private void runBeside(ClusterClient client, Job job, List<Class<? extends Program>> neighbours) {
        Map<String, CheckedProgram> checked = new LinkedHashMap<>();
        neighbours.forEach(program -> checked.put(
                program.getSimpleName(), Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY)));
        long startNs = System.nanoTime();
        long run = client.submit(job.name(), job.check(), new byte[0], Map.of());
        runs.add(run);
        client.watch(run, 0, Duration.ofMinutes(1));
        List<Long> others = new ArrayList<>();
        checked.forEach((name, program) -> others.add(client.submit(name, program, new byte[0], Map.of())));
        print(client.await(run, _ -> {}, _ -> {}), startNs);
        for (long other : others) {
            long cancelNs = System.nanoTime();
            client.cancel(other);
            print(client.await(other, _ -> {}, _ -> {}), cancelNs);
        }
    }

    private static void print(RunStatus status, long sinceNs) {
        Printout.line(
                "run %d, %s: %s in %.2f s, recoveries %d %s",
                status.id(),
                status.origin().name(),
                status.phase(),
                (System.nanoTime() - sinceNs) / 1e9,
                status.recoveries(),
                status.error());
    }

    /** A run that has stopped must have let go of its cores. */
    private static void printLoad(LocalCluster cluster) throws InterruptedException {
        Meter meter = new Meter(cluster.nodes(), ProcessHandle.current());
        Thread.sleep(IDLE_SAMPLE);
        Printout.line(
                "afterwards, %d nodes are running, and keep %.2f cores busy",
                cluster.nodes().stream()
                        .filter(node -> node.process().isPresent())
                        .count(),
                Arrays.stream(meter.stop().nodeCoreSeconds()).sum() / IDLE_SAMPLE.toSeconds());
    }
}
