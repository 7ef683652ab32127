package idem.audit;

import idem.audit.clients.Crowd;
import idem.audit.clients.Repertoire;
import idem.audit.faults.Havoc;
import idem.audit.record.Checker;
import idem.audit.record.Logbook;
import idem.audit.record.Observation;
import idem.audit.record.Promise;
import idem.cluster.transport.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code scripts/audit}. */
@Command(
        name = "scripts/audit",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Keeps a cluster busy while its nodes fail, and checks all that clients are told against the"
                + " promises. It exits with 0 if all held.")
public final class Audit implements Callable<Integer> {
    @Option(names = "--seed", description = "Chooses programs, inputs and faults. Use a new one on a used cluster.")
    private long seed = System.currentTimeMillis();

    @Option(names = "--minutes", description = "How long faults go on. With --cluster, end yours by then.")
    private double minutes = 4;

    @Option(names = "--cluster", description = "Use the cluster that this folder describes, and leave faults to you.")
    private @Nullable Path cluster;

    @Option(names = "--nodes", description = "How many node processes to start; at least three.")
    private int nodes = 7;

    @Option(names = "--cores", description = "How many cores each node takes itself to have.")
    private int cores = 1;

    @Option(names = "--direct-up-to", description = "The most nodes that all connect to each other; 0 forces the grid.")
    private int directUpTo = ClusterConfig.USUAL_DIRECT_UP_TO;

    @Option(
            names = "--faults",
            description = "Deal only the faults in whose names this regular expression is found. Those named"
                    + " move-* strike as a shard moves, and need a run that is busy enough for that.")
    private Pattern faults = Pattern.compile("^(?!move-)");

    /**
     * Covers the loss of the control group too; there is no gain to measure. It is off since it needs five nodes, and
     * ends the runs in progress. Turn it on after a change to recovery. See journal/auditing-the-promises.md.
     */
    @Option(
            names = "--recover",
            description = "At the end, lose the control group under load, and recover it. Needs five nodes.")
    private boolean recover;

    @Option(
            names = "--programs",
            description = "USUAL; LIGHT for long runs that gather on one node; SUDDEN, with --runs 1, for"
                    + " runs that then fill their node; SPREAD for large rings; WIDE for rings that stay spread; FLOODED, with"
                    + " --runs 1 and 12 nodes, for large rings that then fill a node; TASKS for tasks, large futures and merges;"
                    + " or HEAVY for large collections, shared values, and tasks that are worth lending.")
    private Repertoire programs = Repertoire.USUAL;

    /**
     * Makes faults hit a run that has gathered on one node; how many more do was not measured. It is off so that faults
     * fall evenly. Turn it on for programs that take turns. See journal/auditing-the-promises.md.
     */
    @Option(names = "--aim", description = "Strike the node that runs all of some run, whenever there is one.")
    private boolean aim;

    /**
     * Shows whether lending and interim checkpoints were exercised. It is off since asking takes some of the nodes'
     * time, which was not measured. Turn it on to audit those. See journal/auditing-the-promises.md.
     */
    @Option(names = "--counters", description = "Keep asking the nodes what they have borrowed, and how shards began.")
    private boolean counters;

    @Option(names = "--runs", description = "How many runs to keep going at once.")
    private int runs = 3;

    @Option(names = "--scale", description = "The average length of a run. The reference repeats each in this process.")
    private int scale = 20;

    @Option(names = "--keep", description = "A new folder for the record and any logs; by default, a temporary one.")
    private @Nullable Path keep;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Audit()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        Path folder = keep == null ? Files.createTempDirectory("idem-audit-") : Files.createDirectories(keep);
        System.out.println("seed " + seed + "; the record is in " + folder);
        Duration time = Duration.ofSeconds(Math.round(60 * minutes));
        SplittableRandom seeds = new SplittableRandom(seed);
        try (Logbook logbook = new Logbook(folder.resolve("record.txt"))) {
            if (cluster != null) {
                Crowd crowd = new Crowd(ClusterConfig.load(cluster), logbook, seeds, runs, programs, scale);
                Thread.sleep(time);
                crowd.finish();
            } else {
                try (Havoc havoc =
                        new Havoc(folder.resolve("cluster"), nodes, cores, directUpTo, aim, logbook, seeds.split())) {
                    Crowd crowd = new Crowd(havoc.config(), logbook, seeds, runs, programs, scale);
                    if (counters) {
                        crowd.keepCounting();
                    }
                    havoc.wreak(faults, time);
                    crowd.finish();
                    if (recover) {
                        try (Logbook last = new Logbook(folder.resolve("record-of-last-runs.txt"))) {
                            havoc.loseGroup(new Crowd(havoc.config(), last, seeds, runs, programs, scale), last);
                            last.all(Observation.Breach.class).forEach(logbook::add);
                        }
                    }
                }
            }
            if (logbook.all(Observation.Ended.class).isEmpty()) {
                logbook.breach(Promise.CARRIES_ON, "no run finished");
            }
            List<Observation.Breach> breaches = Checker.check(logbook.all(Observation.class));
            Summary.print(logbook, breaches, System.out);
            return breaches.isEmpty() ? 0 : 1;
        }
    }
}
