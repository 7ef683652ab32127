package idem.audit.faults;

import idem.audit.clients.Crowd;
import idem.audit.record.Logbook;
import idem.audit.record.Observation;
import idem.audit.record.Promise;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.local.FaultInjector;
import idem.cluster.local.Lifetime;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.LocalNode;
import idem.cluster.local.NodeOptions;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Faults;
import idem.cluster.transport.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * Node processes that use TLS, and the faults that they are dealt. Faults come from a shuffled deck, so that
 * each kind is dealt once before any is dealt again. All in the deck stay within what docs/operations.md says is tolerated.
 */
public final class Havoc implements AutoCloseable {

    private final Site site;
    private final Copies copies;
    private final Map<String, Fault> faults = new TreeMap<>();

    private interface Fault {
        void inflict() throws IOException, InterruptedException;
    }

    public Havoc(
            Path folder, int nodes, int cores, int directUpTo, boolean aim, Logbook logbook, RandomGenerator random)
            throws IOException, InterruptedException {
        ClusterConfig config = ClusterConfig.create(folder, FreePorts.onLoopback(nodes), true, directUpTo);
        LocalCluster cluster =
                LocalCluster.start(folder, new NodeOptions(512, cores, Faults.NONE, List.of()), Lifetime.TIED);
        site = new Site(
                cluster,
                new FaultInjector(cluster, Site.TIME_TO_HEAL),
                ClusterClient.connect(config, Site.TIME_TO_HEAL),
                logbook,
                random,
                aim);
        copies = new Copies(site);
        addOutages(new Outages(site));
        addDiskFaults(new DiskFaults(site, copies));
        addMoves(new Moves(site, copies));
        faults.put("intrusion", new Intruder(site)::intrude);
        String clockFile = System.getenv("FAKETIME_TIMESTAMP_FILE");
        if (clockFile != null) {
            faults.put("clock-jump", () -> jumpClocks(Path.of(clockFile)));
        }
    }

    public ClusterConfig config() {
        return site.cluster().config();
    }

    /** Deals the faults whose names match until the time is up, or until the cluster has not healed from one. */
    public void wreak(Pattern wanted, Duration time) throws InterruptedException {
        Logbook logbook = site.logbook();
        long untilMs = logbook.nowMs() + time.toMillis();
        List<Map.Entry<String, Fault>> deck = new ArrayList<>();
        try {
            while (logbook.nowMs() < untilMs
                    && logbook.all(Observation.Breach.class).isEmpty()) {
                if (deck.isEmpty()) {
                    faults.entrySet().stream()
                            .filter(fault -> wanted.matcher(fault.getKey()).find())
                            .forEach(deck::add);
                    Collections.shuffle(deck, site.random());
                }
                site.linger(0, 3_000);
                site.awaitTarget();
                copies.requireQuorum(copies.saved(), site.cluster().nodes(), "though it counts as saved");
                Map.Entry<String, Fault> fault = deck.removeLast();
                logbook.add(new Observation.Fault(logbook.nowMs(), fault.getKey()));
                fault.getValue().inflict();
                site.awaitWhole();
            }
        } catch (IOException | ClusterException e) {
            logbook.breach(Promise.CARRIES_ON, "the faults could not go on: " + e.getMessage());
        }
    }

    /** Loses the control group under a new crowd, whose runs are cut short, and so have a {@code record} of their own. */
    public void loseGroup(Crowd crowd, Logbook record) throws InterruptedException, ExecutionException {
        LostGroup group = new LostGroup(site, copies, List.of(site.logbook(), record));
        try {
            site.linger(8_000, 16_000);
            List<LocalNode> lost = group.lose();
            crowd.disperse();
            group.recover(lost);
        } catch (IOException | ClusterException e) {
            site.logbook().breach(Promise.CARRIES_ON, "the group could not be recovered: " + e.getMessage());
        }
    }

    @Override
    public void close() {
        site.client().close();
        site.cluster().close();
    }

    private void addOutages(Outages outages) {
        faults.put("kill", outages::kill);
        faults.put("kill-during-recovery", outages::killDuringRecovery);
        faults.put("kill-on-return", outages::killOnReturn);
        faults.put("kill-behind-slow-links", outages::killBehindSlowLinks);
        faults.put("restart-majority", outages::restartMajority);
        faults.put("restart-all", outages::restartAll);
        faults.put("restart-all-twice", outages::restartAllTwice);
        faults.put("pause", outages::pause);
        faults.put("pause-in-waves", outages::pauseInWaves);
        faults.put("pause-through-restart", outages::pauseThroughRestart);
        faults.put("cut-both-ways", outages::cutBothWays);
        faults.put("cut-one-way", outages::cutOneWay);
        faults.put("cut-some-links", outages::cutSomeLinks);
        faults.put("cut-lasting", outages::cutUntilRunsEnd);
        faults.put("cut-lasting-many", outages::cutManyUntilRunsEnd);
        faults.put("resets", outages::resetAndDelay);
    }

    private void addMoves(Moves moves) {
        faults.put("move-kill", moves::kill);
        faults.put("move-pause", moves::pause);
        faults.put("move-cut", moves::cut);
        faults.put("move-wipe", moves::wipe);
        faults.put("move-restart-all", moves::restartAll);
    }

    private void addDiskFaults(DiskFaults disks) {
        Map.<String, DiskFaults.Damage>of(
                        "empty",
                        site.injector()::wipe,
                        "old",
                        site.injector()::rollBack,
                        "torn",
                        disks::tear,
                        "corrupt",
                        disks::corrupt)
                .forEach((name, damage) -> {
                    faults.put("disk-" + name, () -> disks.damage(damage, false));
                    faults.put("disk-" + name + "-at-restart-all", () -> disks.damage(damage, true));
                });
        if (System.getProperty("user.name").equals("root")) {
            faults.put("disk-full", disks::fill);
        }
        faults.put("drain-and-stop", disks::drainAndStop);
        faults.put("lose-checkpoints", () -> disks.destroyState(false));
        faults.put("lose-input-and-checkpoints", () -> disks.destroyState(true));
    }

    /** Moves the time of day by up to a week either way, for every process that libfaketime has been loaded into. */
    private void jumpClocks(Path file) throws IOException, InterruptedException {
        for (int jump = 0; jump < 3; jump++) {
            int hours = site.random().nextInt(-168, 168);
            Path next = Files.writeString(Path.of(file + ".next"), (hours < 0 ? "" : "+") + hours + "h\n");
            Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
            site.linger(1_000, 3_000);
        }
    }
}
