package idem.testkit.cluster;

import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterId;
import idem.cluster.store.RetentionClass;
import idem.cluster.transport.Address;
import idem.testkit.simulation.Dice;
import idem.testkit.simulation.Timeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Strikes a cluster with a schedule's faults. Each one passes in time, so the run must end and the cluster must settle. */
final class RandomFaults {
    private static final int MOST_JOINS = 3;

    enum Kind {
        KILL,
        LEADER_KILLED,
        SEVERAL_KILLS,
        POWER_CUT,
        SPOILT_DISK,
        PAUSE,
        LEADER_PAUSED,
        PARTITION,
        LEADER_CUT_OFF,
        ONE_WAY_PARTITION,
        BROKEN_WIRE,
        RESET,
        OVERLOAD,
        NEW_VOTER_KILLED,
        SENDER_DIES,
        DRAIN,
        JOIN
    }

    private final World world;
    private final Client client;
    private final Dice dice;
    /** Each schedule has only some kinds of fault, so that in some schedules any one kind is frequent. */
    private final List<Kind> kinds = new ArrayList<>(List.of(Kind.KILL));

    private final Map<Server, ModelDisk> backups = new HashMap<>();
    private final Set<String> spoiltReplicas = new HashSet<>();
    private int left;
    private int draining;
    private long lastEndsNs;

    RandomFaults(World world, Client client) {
        this.world = world;
        this.client = client;
        dice = world.dice;
        left = world.conditions.faults();
        Stream.of(Kind.values()).filter(_ -> dice.oneIn(2)).forEach(kinds::add);
        awaitNext();
    }

    boolean areOver() {
        return left == 0 && draining == 0 && world.timeline.nowNs() > lastEndsNs;
    }

    private void awaitNext() {
        if (left > 0) {
            world.timeline.after(dice.upTo(world.conditions.faultGapNs()), () -> {
                left--;
                strike(dice.pick(kinds), dice.pick(world.servers));
                Server saved = dice.pick(world.servers);
                backups.put(saved, saved.disk.copy());
                awaitNext();
            });
        }
    }

    private void strike(Kind kind, Server victim) {
        world.coverage.count("fault: " + kind.name().toLowerCase(Locale.ROOT).replace('_', ' '));
        switch (kind) {
            case KILL -> kill(victim);
            case LEADER_KILLED -> kill(world.leader());
            case SEVERAL_KILLS -> some().forEach(this::kill);
            case POWER_CUT -> world.servers.forEach(this::kill);
            case SPOILT_DISK -> spoil(victim);
            case PAUSE -> world.pause(victim, durationNs());
            case LEADER_PAUSED -> world.pause(world.leader(), durationNs());
            case PARTITION -> world.partition(some(), durationNs());
            case LEADER_CUT_OFF -> world.partition(List.of(world.leader()), durationNs());
            case ONE_WAY_PARTITION -> {
                List<Server> side = some();
                world.cut(side, world.others(side), durationNs());
            }
            case BROKEN_WIRE -> world.cut(List.of(victim), List.of(dice.pick(world.servers)), durationNs());
            case RESET -> some().forEach(world::reset);
            case OVERLOAD -> some().forEach(this::overload);
            case NEW_VOTER_KILLED -> killNewVoter();
            case SENDER_DIES -> world.doomedSenders = 1;
            case DRAIN -> drain(victim.address);
            case JOIN -> {
                if (world.servers.size() < world.conditions.machines() + MOST_JOINS) {
                    world.boot(world.addServer());
                }
            }
        }
    }

    private void kill(Server server) {
        world.kill(server, dice.oneIn(2));
        world.timeline.after(durationNs(), () -> world.boot(server));
    }

    private void overload(Server server) {
        long factor = 1L << dice.between(2, 8);
        if (server.slowness * factor < 1000) {
            server.slowness *= (double) factor;
            world.timeline.after(durationNs(), () -> server.slowness /= (double) factor);
        }
    }

    /** Kills a follower, and then whichever node has taken a replica in its place, before that can vote. */
    private void killNewVoter() {
        kill(world.serverAt(dice.pick(world.history.replicas()).address()));
        awaitNewReplica(allReplicas(), world.timeline.nowNs() + durationNs());
    }

    private void awaitNewReplica(Set<String> known, long untilNs) {
        Optional<Server> taker = world.servers.stream()
                .filter(server -> !known.containsAll(server.disk.replicas.keySet()))
                .findFirst();
        if (taker.isPresent()) {
            world.timeline.after(dice.upTo(world.conditions.latencyNs()), () -> kill(taker.get()));
        } else if (world.timeline.nowNs() < untilNs) {
            world.timeline.after(world.conditions.latencyNs(), () -> awaitNewReplica(known, untilNs));
        }
    }

    private Set<String> allReplicas() {
        return world.servers.stream()
                .flatMap(server -> server.disk.replicas.keySet().stream())
                .collect(Collectors.toSet());
    }

    private void drain(Address node) {
        long durationNs = durationNs();
        draining++;
        var _ = client.ask(new Request.Drain(node, true), Reply.class)
                .thenRun(() -> world.timeline.after(durationNs, () -> undrain(node)));
    }

    private void undrain(Address node) {
        var _ = client.ask(new Request.Drain(node, false), Reply.class).thenRun(() -> draining--);
    }

    /** Empties a disk, or puts its backup in its place, if that is within what the cluster promises to survive. */
    private void spoil(Server server) {
        kill(server);
        List<VoterId> replicas = world.history.replicas();
        boolean bearable = replicas.size() >= 3
                && replicas.stream().noneMatch(replica -> spoiltReplicas.contains(replica.id()))
                && server.disk.blobs.keySet().stream()
                        .noneMatch(copy -> copy.retentionClass() instanceof RetentionClass.Durable
                                && world.copiesOf(copy.sha256()) < 2);
        if (bearable) {
            spoiltReplicas.addAll(server.disk.replicas.keySet());
            ModelDisk backup = backups.get(server);
            boolean wiped = backup == null || !backup.folder.equals(server.disk.folder) || dice.oneIn(2);
            world.coverage.count(wiped ? "disks wiped" : "disks reverted");
            server.disk =
                    wiped ? world.newDisk() : Objects.requireNonNull(backup).copy();
        }
    }

    private List<Server> some() {
        int most = Math.max(1, world.servers.size() - 1);
        return dice.shuffled(world.servers).subList(0, (int) dice.scale(1, most + 1L));
    }

    private long durationNs() {
        long durationNs = dice.oneIn(60) ? 40 * Timeline.SECOND : dice.scale(50 * Timeline.MS, 10 * Timeline.SECOND);
        lastEndsNs = Math.max(lastEndsNs, world.timeline.nowNs() + durationNs);
        return durationNs;
    }
}
