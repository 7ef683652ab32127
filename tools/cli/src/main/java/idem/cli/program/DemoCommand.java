package idem.cli.program;

import idem.cli.command.CommandException;
import idem.cli.command.ExitCode;
import idem.cli.command.Subcommand;
import idem.cli.report.StatusReport;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.NodeOptions;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.RunStatus;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import idem.examples.catloss.CatLoss;
import idem.reference.Reference;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.outcome.Outcome;
import idem.verifier.program.CheckedProgram;
import idem.workloads.Generator;
import idem.workloads.Size;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import picocli.CommandLine.Command;

/** {@code idem demo}. */
@Command(
        name = "demo",
        description = "Run the main job, small, on a local cluster; kill a node; and compare with the reference.")
public final class DemoCommand extends Subcommand {
    private static final int NODES = 5;
    private static final int HEAP_MIB = 384;
    /** Enough arithmetic for a few seconds, so that there is a middle to kill a node in. */
    private static final int SAMPLES = 4_000;

    private static final String VICTIM = "group";
    private static final Duration WATCH = Duration.ofMillis(50);

    private final List<SavedResult> saved = new ArrayList<>();
    private long startNs;

    @Override
    public Integer call() throws IOException, InterruptedException {
        startNs = System.nanoTime();
        CheckedProgram program = check();
        say("the catastrophe-loss job passed the determinism check, with "
                + program.objects().size() + " objects");
        Map<String, byte[]> results = new TreeMap<>();
        Outcome outcome;
        try (LocalCluster cluster =
                        LocalCluster.start(NODES, NodeOptions.sharing(NODES).withHeapMiB(HEAP_MIB));
                ClusterClient client = ClusterClient.connect(cluster.config())) {
            say(NODES + " node processes are up");
            long run = client.submit("catloss", program, new byte[0], Map.of());
            // Once the nodes' code is compiled, the rest takes a second or two, so the kill can't wait for more
            // results.
            RunStatus begun = followUntil(client, run, _ -> !saved.isEmpty());
            killOwner(cluster, client, run, begun.recoveries());
            outcome = client.outcome(followUntil(client, run, _ -> false));
            client.results(run).forEach(result -> results.put(result.name(), client.fetch(result)));
        }
        say(String.format(Locale.ROOT, "finished after %,d requests; running the reference", outcome.requests()));
        verify(results, outcome);
        return ExitCode.DONE;
    }

    private static CheckedProgram check() {
        Map<String, byte[]> files = new TreeMap<>(Generator.inMemory(Size.SMALL, 1));
        files.computeIfPresent(
                "settings.csv",
                (_, bytes) -> new String(bytes, StandardCharsets.US_ASCII)
                        .replaceFirst("samples,\\d+", "samples," + SAMPLES)
                        .getBytes(StandardCharsets.US_ASCII));
        return Verifier.check(ProgramSource.ofClass(CatLoss.class), new MemoryInput(files));
    }

    private void killOwner(LocalCluster cluster, ClusterClient client, long run, int recoveries)
            throws IOException, InterruptedException {
        NodeRecord victim = client.nodeOf(run, VICTIM)
                .orElseThrow(
                        () -> CommandException.runFailed("the run ended before a node could be killed; try again"));
        cluster.nodeAt(victim.address()).wipe();
        say("KILLED " + victim + ", which ran the object that publishes the results, and deleted its disk");
        int shards = client.numbered(run).owners().size();
        RunStatus status = followUntil(client, run, now -> now.recoveries() > recoveries);
        client.nodeOf(run, VICTIM)
                .ifPresent(heir -> say("RECOVERED " + status.rollbacks() + " of " + shards
                        + " shards on the other nodes; that object is now on " + heir));
    }

    /** Reports each saved result until the status is {@code enough}, or the run has finished. */
    private RunStatus followUntil(ClusterClient client, long run, Predicate<RunStatus> enough) {
        while (true) {
            Reply.Watched news = client.watch(run, saved.size(), WATCH);
            saved.addAll(news.results());
            news.results().forEach(result -> say("saved " + result.name()));
            RunStatus status = news.status();
            if (status.phase() == Phase.FINISHED || enough.test(status)) {
                return status;
            }
            if (status.phase() != Phase.RUNNING) {
                throw CommandException.runFailed(StatusReport.line(status));
            }
        }
    }

    private void verify(Map<String, byte[]> results, Outcome outcome) {
        Map<String, byte[]> expected = new ConcurrentHashMap<>();
        String receipt = Reference.run(check(), expected::put).receipt();
        boolean same = results.keySet().equals(expected.keySet())
                && results.keySet().stream().allMatch(name -> Arrays.equals(results.get(name), expected.get(name)));
        if (!same || !receipt.equals(outcome.receipt())) {
            throw CommandException.runFailed("the cluster's " + (same ? "receipt differs" : "results differ")
                    + " from the reference's; that is a bug in Idem, so please report it");
        }
        say("IDENTICAL: all " + results.size() + " results have the reference's bytes, and the receipts match");
        stdout().println("receipt " + receipt);
    }

    private void say(String news) {
        stdout().println(String.format(Locale.ROOT, "%5.1f s  %s", (System.nanoTime() - startNs) / 1e9, news));
    }
}
