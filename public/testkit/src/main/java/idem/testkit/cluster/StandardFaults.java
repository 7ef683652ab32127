package idem.testkit.cluster;

import idem.cluster.ledger.Entry;
import idem.cluster.transport.ClusterConfig;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Timeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.DoubleFunction;

/** Plays the main job's six faults in turn, one every ten seconds from the first result to the last, and times them. */
public final class StandardFaults {
    private static final long GAP_NS = 10 * Timeline.SECOND;

    private enum Fault {
        BUSIEST_WIPED,
        PAUSED,
        LEADER_KILLED,
        TENTH_CUT_OFF,
        PUBLISHER_KILLED,
        TENTH_RESET
    }

    private final ClusterSimulation simulation;
    private final World world;
    private final Verdicts verdicts;
    private final List<Long> savedNs = new ArrayList<>();
    private int publishingShard;

    private StandardFaults(Subject subject, int nodes, long seed) {
        this(new ClusterSimulation(subject, Conditions.standard(nodes), ClusterConfig.USUAL_DIRECT_UP_TO, seed));
    }

    StandardFaults(ClusterSimulation simulation) {
        this.simulation = simulation;
        world = simulation.world;
        verdicts = new Verdicts(world);
        world.history.observe(entry -> {
            if (entry.change instanceof Entry.Advance(long run, RunCommand.Save save) && run == 1) {
                publishingShard = save.shard();
                while (savedNs.size() < run().results().size()) {
                    savedNs.add(world.timeline.nowNs());
                }
            }
        });
    }

    /** Takes a program that saves results steadily, for a minute or more of virtual time. */
    public static FaultReport run(Subject subject, int nodes, long seed) {
        return run(subject, nodes, seed, Integer.MAX_VALUE);
    }

    /** Does the same, but times each fault only once. */
    static FaultReport timeOneRound(Subject subject, int nodes, long seed) {
        return run(subject, nodes, seed, Fault.values().length);
    }

    private static FaultReport run(Subject subject, int nodes, long seed, int mostTimed) {
        return ClusterSimulation.onOwnThread(() -> {
            StandardFaults calm = new StandardFaults(subject, nodes, seed);
            calm.awaitFirstResult();
            calm.pass(GAP_NS);
            int before = calm.savedNs.size();
            calm.world.servers.forEach(server -> server.traffic.clear());
            calm.pass(GAP_NS);
            double calmGapS = calm.hasStopped() ? Double.NaN : seconds(GAP_NS) / (calm.savedNs.size() - before);
            return new StandardFaults(subject, nodes, seed).strikeToTheEnd(calmGapS, calm.world, mostTimed);
        });
    }

    /** Plays the faults from a random one on, without timing them, until a run that has been submitted stops. */
    void strikeUntilStopped() {
        strikeFrom(world.dice.between(0, Fault.values().length));
    }

    /** Does the same from the first fault on, once that run has a result. */
    void strikeFromFirstResult() {
        awaitFirstSaved();
        strikeFrom(0);
    }

    private void strikeFrom(int firstTurn) {
        for (int turn = firstTurn; !hasStopped(); turn++) {
            strike(Fault.values()[turn % Fault.values().length]);
            pass(GAP_NS);
        }
    }

    private FaultReport strikeToTheEnd(double calmGapS, World calm, int mostTimed) {
        awaitFirstResult();
        List<DoubleFunction<FaultReport.Cost>> costs = new ArrayList<>();
        double usualGapS = calmGapS;

        for (int turn = 0; !hasStopped(); turn++) {
            Fault fault = Fault.values()[turn % Fault.values().length];
            long startNs = world.timeline.nowNs();
            int before = savedNs.size();
            verdicts.clear();
            List<Server> victims = strike(fault);
            pass(GAP_NS);
            if (!hasStopped() && costs.size() < mostTimed) {
                costs.add(cost(fault, victims, startNs, before));
                // Moves can leave a run faster than it was without faults, and that must not hide what the other faults
                // cost.
                usualGapS = Math.min(usualGapS, seconds(GAP_NS) / (savedNs.size() - before));
            }
        }
        List<FaultReport.Packets> nodes =
                calm.servers.stream().map(StandardFaults::packetsOf).toList();
        double gapS = usualGapS;
        return new FaultReport(
                simulation.finish(() -> true),
                gapS,
                costs.stream().map(cost -> cost.apply(gapS)).toList(),
                nodes,
                packetsOf(calm.leader()));
    }

    private List<Server> strike(Fault fault) {
        List<Server> running =
                world.servers.stream().filter(server -> server.node != null).toList();
        List<Server> victims = switch (fault) {
            case BUSIEST_WIPED ->
                List.of(Collections.max(
                        running,
                        Comparator.comparingLong(server ->
                                Objects.requireNonNull(server.node).worker.workedNs())));
            case PAUSED -> List.of(world.dice.pick(running));
            case LEADER_KILLED -> List.of(world.leader());
            case PUBLISHER_KILLED -> List.of(ownerOf(publishingShard));
            case TENTH_CUT_OFF, TENTH_RESET -> aTenthOf(running);
        };
        Server first = victims.getFirst();
        switch (fault) {
            case BUSIEST_WIPED -> {
                killFor(first, 2 * GAP_NS);
                first.disk = world.newDisk();
            }
            case PAUSED -> world.pause(first, 15 * Timeline.SECOND);
            case LEADER_KILLED, PUBLISHER_KILLED -> killFor(first, GAP_NS);
            case TENTH_CUT_OFF -> world.partition(victims, 8 * Timeline.SECOND);
            case TENTH_RESET -> victims.forEach(world::reset);
        }
        return victims;
    }

    private void killFor(Server server, long durationNs) {
        world.kill(server, true);
        world.timeline.after(durationNs, () -> world.boot(server));
    }

    /** Takes no more than a minority of the voters. */
    private List<Server> aTenthOf(List<Server> running) {
        List<Server> voters = world.history.replicas().stream()
                .map(replica -> world.serverAt(replica.address()))
                .toList();
        List<Server> spared = world.dice.shuffled(voters).subList(0, voters.size() / 2 + 1);
        return world.dice.shuffled(running).stream()
                .filter(server -> !spared.contains(server))
                .limit(Math.max(1, world.servers.size() / 10))
                .toList();
    }

    private Server ownerOf(int shard) {
        return world.history.ledger().roster().disks().stream()
                .filter(record -> record.node() == run().ownerOf(shard))
                .map(record -> world.serverAt(record.address()))
                .findAny()
                .orElseGet(world::leader);
    }

    /** Measures the time since a fault, and returns its cost as a function of the usual gap between results. */
    private DoubleFunction<FaultReport.Cost> cost(Fault fault, List<Server> victims, long startNs, int savedBefore) {
        long longestNs = 0;
        long previousNs = startNs;
        for (long atNs : savedNs.subList(savedBefore, savedNs.size())) {
            longestNs = Math.max(longestNs, atNs - previousNs);
            previousNs = atNs;
        }
        double longestS = seconds(Math.max(longestNs, world.timeline.nowNs() - previousNs));
        double spanS = seconds(world.timeline.nowNs() - startNs);
        int saved = savedNs.size() - savedBefore;
        double verdictS = verdicts.secondsTo(victims, startNs);
        int entries = verdicts.entries();
        int bystanders = verdicts.besides(victims).size();
        long peers = world.servers.stream()
                .map(server -> server.node)
                .filter(Objects::nonNull)
                .mapToLong(node -> node.links.peers())
                .max()
                .orElse(0);
        String name = fault.name().toLowerCase(Locale.ROOT).replace('_', ' ');
        return gapS -> new FaultReport.Cost(
                name,
                victims.size(),
                verdictS,
                entries,
                bystanders,
                Math.max(0, longestS - gapS),
                spanS - gapS * saved,
                peers);
    }

    private void awaitFirstResult() {
        if (simulation.start()) {
            awaitFirstSaved();
        }
    }

    private void awaitFirstSaved() {
        var _ = simulation.await("no result came", 30 * GAP_NS, () -> !savedNs.isEmpty() || hasStopped());
    }

    private void pass(long timeNs) {
        var _ = simulation.holdsWithin(timeNs, this::hasStopped);
    }

    /** A run that has saved all that it will is over, as far as its faults go. */
    private boolean hasStopped() {
        return !world.violations.isEmpty()
                || simulation.client.stopped().isPresent()
                || savedNs.size() == simulation.subject.results().size();
    }

    private RunState run() {
        return world.history.run().orElseThrow();
    }

    private static FaultReport.Packets packetsOf(Server server) {
        Traffic traffic = server.traffic;
        double spanS = seconds(GAP_NS);
        return new FaultReport.Packets(
                (double) traffic.packets / spanS,
                (double) traffic.controlPackets / spanS,
                (double) traffic.healthPackets / spanS);
    }

    static double seconds(long nanos) {
        return (double) nanos / Timeline.SECOND;
    }
}
