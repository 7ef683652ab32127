package idem.testkit.cluster;

import idem.cluster.consensus.CachedHardState;
import idem.cluster.consensus.RestartMarker;
import idem.cluster.ledger.NodeState;
import idem.cluster.protocol.VoterId;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Coverage;
import idem.testkit.simulation.Dice;
import idem.testkit.simulation.Layout;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.SurvivedErrors;
import idem.testkit.simulation.Timeline;
import idem.testkit.simulation.Violation;
import idem.testkit.simulation.Violation.Promise;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** The simulated servers and all that joins them, and what can be done to them. */
final class World {
    /** Machines of one kind differ this much in speed. */
    private static final double SPEED_SPREAD = 3;

    private static final int MOST_VIOLATIONS = 3;

    final Timeline timeline = new Timeline();
    final Coverage coverage = new Coverage();
    final Dice dice;
    final Conditions conditions;
    final Layout layout;
    ClusterConfig config;
    final History history = new History(breach(Promise.P2));
    final List<Server> servers = new ArrayList<>();
    final Set<Violation> violations = new LinkedHashSet<>();
    /** The machines that have replayed a sample for a spot check. */
    final Set<String> replaying = new LinkedHashSet<>();
    /** How many of the next new replicas lose the sender that their leader makes for them, as happens in Ratis. */
    int doomedSenders;
    /** How much of each node's heap each of its runs seems to take. */
    int heapPercentPerRun = 20;

    /** How many of one run's shards fit a heap, and how many do while they must leave it room to spare. */
    int shardsPerHeap = Integer.MAX_VALUE;

    int shardsPerShelter = Integer.MAX_VALUE;

    /** Whether a leader's computing takes time, beside its packets. Only tests of that ask for it, so a new price changes no other seed. */
    boolean chargesForWork;

    /** What each build makes of the program. Each cuts it in another way, so none could use another's plan or checkpoints. */
    IntFunction<Layout> layoutOfBuild;

    private final Map<Address, Server> byAddress = new HashMap<>();
    private final Map<String, Set<String>> everSyncedOn = new HashMap<>();
    private int disks;

    World(Subject subject, Conditions conditions, int directUpTo, Dice dice) {
        this(subject, conditions, directUpTo, Fleet.ALL_SERVERS, dice);
    }

    World(Subject subject, Conditions conditions, int directUpTo, Fleet fleet, Dice dice) {
        SurvivedErrors.reportTo(breach(Promise.PROGRESS));
        this.dice = dice;
        this.conditions = conditions;
        layoutOfBuild = build -> subject.inShards(conditions.shards() + build);
        layout = layoutOfBuild.apply(0);
        while (servers.size() < conditions.machines()) {
            addServer(servers.size() >= fleet.servers(), fleet.zoneOf(servers.size()));
        }
        config = new ClusterConfig(
                "simulated",
                servers.stream()
                        .limit(fleet.servers())
                        .map(server -> server.address)
                        .toList(),
                null,
                directUpTo);
        VoterId.founding(config)
                .forEach(replica -> serverAt(replica.address()).disk.replicas.put(replica.id(), ReplicaState.BLANK));
        servers.forEach(server -> timeline.after(dice.upTo(300 * Timeline.MS), () -> boot(server)));
    }

    /** Has a cluster of so few nodes follow the rules for hundreds. Call it before any time has passed. */
    void countAsLargeFrom(int nodes) {
        config = new ClusterConfig(
                config.id(), config.founders(), null, config.directUpTo(), nodes, config.generation(), null);
    }

    static String nameOfBuild(int build) {
        return "build-" + build;
    }

    Server addServer() {
        return addServer(false, "");
    }

    Server addServer(boolean worker, String zone) {
        double slowness = 1 + (SPEED_SPREAD - 1) * dice.upTo(1000) / 1000;
        var server = new Server(new Address("host" + byAddress.size(), 7000), newDisk(), slowness);
        server.worker = worker;
        server.zone = zone;
        servers.add(server);
        byAddress.put(server.address, server);
        return server;
    }

    Server serverAt(Address address) {
        return Objects.requireNonNull(byAddress.get(address));
    }

    Server leader() {
        return serverAt(history.leader());
    }

    ModelDisk newDisk() {
        return new ModelDisk("disk" + disks++);
    }

    Core newCore(Server server) {
        return new Core(
                timeline,
                dice,
                server::slownessNow,
                () -> chargesForWork,
                thrown -> breach(Promise.PROGRESS)
                        .accept("a task threw " + thrown + " at "
                                + Stream.of(thrown.getStackTrace()).limit(4).toList()));
    }

    void boot(Server server) {
        if (server.node == null) {
            server.powered = true;
            server.node = new SimulatedNode(this, server);
            server.node.member.start();
            var _ = server.node.member.refusal().thenAccept(why -> {
                if (!wasRemoved(server.disk)) {
                    breach(Promise.PROGRESS).accept(server.address + " was turned away: " + why);
                }
            });
        }
    }

    /** Ends a server's process, and loses what it had not synced. */
    void kill(Server server, boolean powerStaysOn) {
        if (!powerStaysOn) {
            server.restartMarker = RestartMarker.NONE;
            server.cachedHardState = CachedHardState.NONE;
        }
        SimulatedNode node = server.node;
        if (node != null) {
            server.node = null;
            server.powered = powerStaysOn;
            node.core.close();
            node.links.close();
        }
    }

    /** Starts a new, empty machine, and tells it of the voters, since no founder may be left. */
    void rent(boolean worker, String zone) {
        Server server = addServer(worker, zone);
        boot(server);
        Objects.requireNonNull(server.node)
                .member
                .membership()
                .alsoSeekAt(history.replicas().stream().map(VoterId::address).toList());
    }

    /** Takes a machine away for good, with its disk. Nothing answers at its address. */
    void destroy(Server server) {
        kill(server, false);
        servers.remove(server);
    }

    void replace(Server server) {
        destroy(server);
        rent(server.worker, server.zone);
    }

    /** Has a node hand its work over and stop, after which its machine is gone. */
    CompletableFuture<Void> giveNotice(Server server, Duration grace) {
        var gone = new CompletableFuture<Void>();
        var _ = Objects.requireNonNull(server.node)
                .member
                .membership()
                .leave(grace)
                .thenRun(() -> timeline.after(0, () -> {
                    kill(server, true);
                    servers.remove(server);
                    gone.complete(null);
                }));
        return gone;
    }

    /** Lists the workers' machines, in a random order. */
    List<Server> workers() {
        return dice.shuffled(servers.stream().filter(server -> server.worker).toList());
    }

    void pause(Server server, long durationNs) {
        SimulatedNode node = server.node;
        if (node != null) {
            node.core.pause();
            timeline.after(durationNs, node.core::resume);
        }
    }

    /** Loses what some servers send to some others. Nobody is told when that ends. */
    void cut(Collection<Server> senders, Collection<Server> receivers, long durationNs) {
        for (Server from : senders) {
            receivers.forEach(to -> from.cutTo.merge(to, 1, Integer::sum));
            timeline.after(
                    durationNs,
                    () -> receivers.forEach(
                            to -> from.cutTo.computeIfPresent(to, (_, cuts) -> cuts == 1 ? null : cuts - 1)));
        }
    }

    void partition(List<Server> side, long durationNs) {
        cut(side, others(side), durationNs);
        cut(others(side), side, durationNs);
    }

    List<Server> others(List<Server> side) {
        return servers.stream().filter(server -> !side.contains(server)).toList();
    }

    void reset(Server server) {
        if (server.node != null) {
            server.node.links.reset();
        }
    }

    void synced(String sha256, ModelDisk disk) {
        everSyncedOn.computeIfAbsent(sha256, _ -> new HashSet<>()).add(disk.folder);
    }

    /** Counts the disks that have ever synced a durable blob. */
    int timesSynced(String sha256) {
        return everSyncedOn.getOrDefault(sha256, Set.of()).size();
    }

    /** Counts the disks that have it now. */
    long copiesOf(String sha256) {
        return servers.stream().filter(server -> server.disk.hasDurable(sha256)).count();
    }

    private boolean wasRemoved(ModelDisk disk) {
        return history.ledger()
                .roster()
                .withFolder(disk.folder)
                .filter(node -> node.standing() == NodeState.REMOVED)
                .isPresent();
    }

    Consumer<String> breach(Promise promise) {
        return detail -> {
            if (violations.size() < MOST_VIOLATIONS) {
                violations.add(new Violation(promise, detail));
            }
        };
    }
}
