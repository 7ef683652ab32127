package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;

import idem.cluster.ledger.Entry;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.transport.Address;
import idem.testkit.simulation.Dice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Strikes a control group from the moment of its founding, while it grows and shrinks, with as many stale disks as
 * docs/failures.md tolerates. No program runs meanwhile, so a schedule is cheap, and no blob limits the damage.
 */
final class GroupFaults {
    private static final int MOST_NODES = 6;

    private enum Kind {
        KILL,
        POWER_CUT,
        PAUSE,
        PARTITION,
        BROKEN_WIRE,
        SPOILT_DISK,
        SPOILT_AT_POWER_CUT,
        JOIN,
        REMOVE
    }

    private final World world;
    private final Client client;
    private final Dice dice;
    private final boolean harsh;
    private final List<Kind> kinds = new ArrayList<>(List.of(Kind.KILL));
    private final List<Server> unborn = new ArrayList<>();
    private final Map<Server, List<ModelDisk>> backups = new HashMap<>();
    /** A disk is stale until its mark has passed what had been committed when it was spoilt. */
    private final Map<Address, LogPosition> spoiltAt = new HashMap<>();

    private final Set<List<Address>> everVoted = new HashSet<>();
    private final long gapNs;
    private final double longestS;
    private LogPosition committed = LogPosition.EMPTY;
    private int left;
    /** Whether either list of the committed replicas is a group of one, which tolerates no stale disk. */
    private boolean votesAlone;

    private boolean removing;
    private long lastEndsNs;

    /**
     * @param harsh whether leaders also fall in changes of replicas, and only the present voters limit the stale disks
     * @param longestS how long all but a few of the faults last at most
     */
    GroupFaults(World world, Client client, boolean harsh, double longestS) {
        this.longestS = longestS;
        this.harsh = harsh;
        this.world = world;
        this.client = client;
        dice = world.dice;
        left = dice.between(2, 25);
        gapNs = dice.scale(seconds(0.2), seconds(8));
        Stream.of(Kind.values()).filter(_ -> !dice.oneIn(3)).forEach(kinds::add);
        while (world.servers.size() < MOST_NODES) {
            unborn.add(world.addServer());
        }
        world.servers.removeAll(unborn);
        world.history.observe(this::committed);
        awaitNext();
    }

    boolean areOver() {
        return left == 0 && !removing && world.timeline.nowNs() > lastEndsNs;
    }

    private void committed(LogEntry entry) {
        committed = entry.position;
        votesAlone = entry.configuration.replicas().size() == 1
                || entry.configuration.outgoing().size() == 1;
        if (harsh) {
            everVoted.clear();
            note(new VoterConfiguration(entry.configuration.established(), List.of()));
        }
        note(entry.configuration);
        if (entry.change instanceof Entry.Remove(int disk)) {
            Server gone = world.serverAt(entry.ledger.roster().disks().get(disk).address());
            world.servers.remove(gone);
            world.timeline.after(0, () -> world.kill(gone, true));
        }
    }

    private void note(VoterConfiguration configuration) {
        everVoted.add(configuration.replicas().stream().map(VoterId::address).toList());
    }

    private void awaitNext() {
        if (left > 0) {
            world.timeline.after(dice.upTo(gapNs), () -> {
                left--;
                strike(dice.pick(kinds), dice.pick(world.servers));
                if (harsh && left > 0 && !committed.equals(LogPosition.EMPTY) && dice.oneIn(2)) {
                    inNextChange(world, world.timeline.nowNs() + gapNs, this::fell);
                }
                Server saved = dice.pick(world.servers);
                backups.computeIfAbsent(saved, _ -> new ArrayList<>()).add(saved.disk.copy());
                awaitNext();
            });
        }
    }

    /** Cuts the leader from some nodes once it has begun a change of replicas, and hands it over a moment later. */
    static void inNextChange(World world, long untilNs, Consumer<Server> fall) {
        Optional<Server> changing = world.servers.stream()
                .filter(server -> server.node != null
                        && server.disk.replicas.values().stream()
                                .map(ReplicaState::last)
                                .anyMatch(last -> last != null
                                        && last.configuration.isChanging()
                                        && world.history.end().isBefore(last.position)))
                .findFirst();
        long latencyNs = world.conditions.latencyNs();
        if (changing.isPresent()) {
            List<Server> leader = List.of(world.leader());
            world.cut(
                    leader,
                    world.servers.stream().filter(_ -> world.dice.oneIn(2)).toList(),
                    seconds(2));
            world.timeline.after(world.dice.upTo(8 * latencyNs), () -> fall.accept(leader.getFirst()));
        } else if (world.timeline.nowNs() < untilNs) {
            world.timeline.after(Math.max(latencyNs / 2, seconds(0.0005)), () -> inNextChange(world, untilNs, fall));
        }
    }

    private void fell(Server leader) {
        if (world.servers.contains(leader)) {
            kill(leader);
            if (dice.oneIn(2)) {
                spoil(leader);
            }
        }
    }

    private void strike(Kind kind, Server victim) {
        switch (kind) {
            case KILL -> kill(victim);
            case POWER_CUT -> world.servers.forEach(this::kill);
            case PAUSE -> world.pause(victim, durationNs());
            case PARTITION ->
                world.partition(dice.shuffled(world.servers).subList(0, (world.servers.size() + 1) / 3), durationNs());
            case BROKEN_WIRE -> world.cut(List.of(victim), List.of(dice.pick(world.servers)), durationNs());
            case SPOILT_DISK -> spoil(victim);
            case SPOILT_AT_POWER_CUT -> {
                world.servers.forEach(this::kill);
                dice.shuffled(world.servers).forEach(this::spoil);
            }
            case JOIN -> {
                if (!unborn.isEmpty()) {
                    world.servers.add(unborn.removeFirst());
                    world.boot(world.servers.getLast());
                }
            }
            case REMOVE -> {
                // Clients find the cluster through its first node.
                if (!removing && !victim.equals(world.servers.getFirst())) {
                    removing = true;
                    var _ = client.ask(new Request.Remove(victim.address), Reply.Done.class)
                            .thenRun(() -> removing = false);
                }
            }
        }
    }

    private void kill(Server server) {
        world.kill(server, dice.oneIn(2));
        world.timeline.after(durationNs(), () -> {
            if (world.servers.contains(server)) {
                world.boot(server);
            }
        });
    }

    private void spoil(Server server) {
        if (isBearable(server)) {
            kill(server);
            spoiltAt.put(server.address, committed);
            List<ModelDisk> old = backups.getOrDefault(server, List.of());
            boolean wiped = old.isEmpty() || dice.oneIn(3);
            world.coverage.count(wiped ? "disks wiped" : "disks reverted");
            server.disk = wiped ? world.newDisk() : dice.pick(old).copy();
        }
    }

    private boolean isBearable(Server victim) {
        for (Server server : world.servers) {
            server.disk.replicas.values().stream()
                    .map(ReplicaState::last)
                    .filter(Objects::nonNull)
                    .filter(last -> !harsh || !last.position.isBefore(committed))
                    .forEach(last -> note(last.configuration));
        }
        Predicate<Address> stale = node -> node.equals(victim.address)
                || (harsh && lacksItsReplica(node))
                || spoiltAt.getOrDefault(node, LogPosition.EMPTY)
                                .compareTo(world.serverAt(node).disk.watermark.log())
                        >= 0;
        return !committed.equals(LogPosition.EMPTY)
                && !removing
                && !votesAlone
                && everVoted.stream()
                        .allMatch(voters -> voters.size() == 1
                                || voters.stream().filter(stale).count() <= voters.size() / 2);
    }

    /** A node may have joined again, and a change that is under way still count on the replica that it lost. */
    private boolean lacksItsReplica(Address node) {
        return world.history.replicas().stream()
                .anyMatch(replica -> replica.address().equals(node)
                        && !world.serverAt(node).disk.replicas.containsKey(replica.id()));
    }

    private long durationNs() {
        long durationNs = dice.oneIn(40) ? seconds(70) : dice.scale(seconds(longestS / 200), seconds(longestS));
        lastEndsNs = Math.max(lastEndsNs, world.timeline.nowNs() + durationNs);
        return durationNs;
    }
}
