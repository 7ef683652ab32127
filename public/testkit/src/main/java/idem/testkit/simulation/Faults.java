package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Strikes a cluster with a schedule's faults. Each one passes in time, so the run must end. */
final class Faults {
    private static final int MOST_MACHINES = 10;

    private final Cluster cluster;
    private final Dice dice;
    /** Each schedule has only some kinds of fault, so that in some schedules any one kind is frequent. */
    private final List<Kind> kinds = new ArrayList<>(List.of(Kind.CRASH));

    private int left;

    enum Kind {
        CRASH,
        SEVERAL_CRASHES,
        POWER_CUT,
        SPOILT_DISK,
        PAUSE,
        PARTITION,
        ONE_WAY_PARTITION,
        BROKEN_WIRE,
        RESET,
        BAD_WEATHER,
        WRONG_SUSPICION,
        ELECTION,
        DRAIN,
        JOIN,
        CHECKPOINTS_DESTROYED,
        PROGRAM_DESTROYED
    }

    Faults(Cluster cluster) {
        this.cluster = cluster;
        dice = cluster.dice;
        left = cluster.conditions.faults();
        for (Kind kind : Kind.values()) {
            if (dice.oneIn(kind == Kind.PROGRAM_DESTROYED ? 30 : kind == Kind.CHECKPOINTS_DESTROYED ? 8 : 2)) {
                kinds.add(kind);
            }
        }
        awaitNext();
    }

    /** Sometimes strikes just as an epoch ends, when nodes disagree on which epoch it is, or shards are recovering. */
    void epochEnded() {
        if (dice.oneIn(6)) {
            cluster.timeline.after(dice.scale(MS / 10, 300 * MS), this::strike);
        }
    }

    int left() {
        return left;
    }

    private void awaitNext() {
        if (left > 0) {
            cluster.timeline.after(dice.upTo(cluster.conditions.faultGapNs()), () -> {
                strike();
                awaitNext();
            });
        }
    }

    private void strike() {
        List<Node> running = cluster.running();
        if (left == 0 || running.isEmpty()) {
            return;
        }
        left--;
        Kind kind = dice.pick(kinds);
        cluster.coverage.count("fault: " + kind.name().toLowerCase(Locale.ROOT).replace('_', ' '));
        Node node = dice.pick(running);
        switch (kind) {
            case CRASH -> crash(node.machine);
            case SEVERAL_CRASHES -> someMachines().forEach(this::crash);
            case POWER_CUT -> cluster.machines.forEach(this::crash);
            case SPOILT_DISK -> {
                crash(node.machine);
                cluster.spoilDisk(node.machine, dice.oneIn(2));
            }
            case PAUSE -> forAWhile(node::pause, node::resume);
            case PARTITION -> partition(someMachines(), true);
            case ONE_WAY_PARTITION -> partition(someMachines(), false);
            case BROKEN_WIRE -> cut(node.machine, dice.pick(cluster.machines), durationNs());
            case RESET -> running.stream().filter(_ -> dice.oneIn(2)).forEach(peer -> reset(node, peer));
            case BAD_WEATHER -> forAWhile(this::spoilWeather, () -> cluster.wires.setWeather(Wires.Weather.FAIR));
            case WRONG_SUSPICION -> forAWhile(() -> cluster.slandered.add(node), () -> cluster.slandered.remove(node));
            case ELECTION -> cluster.log.elect();
            case DRAIN -> forAWhile(() -> node.draining = true, () -> node.draining = false);
            case JOIN -> join();
            case CHECKPOINTS_DESTROYED -> {
                cluster.storage.destroyCheckpoints();
                crash(node.machine);
            }
            case PROGRAM_DESTROYED -> {
                cluster.storage.destroyProgram();
                crash(node.machine);
            }
        }
        cluster.backUp(dice.pick(cluster.machines));
    }

    private void crash(Machine machine) {
        forAWhile(() -> cluster.crash(machine), () -> cluster.boot(machine));
    }

    private void partition(List<Machine> side, boolean bothWays) {
        long durationNs = durationNs();
        for (Machine inside : side) {
            for (Machine outside : cluster.machines) {
                if (!side.contains(outside)) {
                    cut(inside, outside, durationNs);
                    if (bothWays) {
                        cut(outside, inside, durationNs);
                    }
                }
            }
        }
    }

    /** Nobody is told when the wire is whole again: the engine must find out what was lost by itself. */
    private void cut(Machine from, Machine to, long durationNs) {
        if (!from.equals(to)) {
            cluster.wires.cut(from, to);
            cluster.timeline.after(durationNs, () -> cluster.wires.mend(from, to));
        }
    }

    private void reset(Node one, Node other) {
        cluster.wires.reset(one.machine, other.machine);
        cluster.wires.reset(other.machine, one.machine);
        one.post(dice.upTo(100 * MS), () -> one.host.connectionReset(other.number));
        other.post(dice.upTo(100 * MS), () -> other.host.connectionReset(one.number));
    }

    private void spoilWeather() {
        cluster.wires.setWeather(
                new Wires.Weather(dice.upTo(30) / 100.0, dice.upTo(30) / 100.0, dice.upTo(30) / 100.0));
    }

    private void join() {
        if (cluster.machines.size() < MOST_MACHINES) {
            cluster.boot(cluster.addMachine());
        }
    }

    private List<Machine> someMachines() {
        return dice.shuffled(cluster.machines).subList(0, dice.between(1, Math.max(1, cluster.machines.size() - 1)));
    }

    private void forAWhile(Runnable start, Runnable end) {
        start.run();
        cluster.timeline.after(durationNs(), end);
    }

    /** A few faults outlast the engine's patience with a checkpoint that it can't reach. */
    private long durationNs() {
        return dice.oneIn(60) ? 40 * SECOND : dice.scale(50 * MS, 5 * SECOND);
    }
}
