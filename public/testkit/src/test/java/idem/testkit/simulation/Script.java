package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.host.HostSettings;
import idem.engine.protocol.Direction;
import idem.engine.protocol.StandbyAssignment;
import idem.engine.run.Owner;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.shard.Tuning;
import idem.engine.wire.PacketKind;
import idem.verifier.outcome.History;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A calm simulation, in which a test strikes at the moments that it chooses. */
final class Script {
    static final Tuning TUNING = new Tuning(Timeline.MS, 64, 1 << 20, false);

    /** As on a real node, shards that take brief turns share a worker and hand each other their requests directly. */
    static final Tuning WITH_SHORTCUTS =
            TUNING.withBriefTurnNs(HostSettings.of(1, 1 << 28).tuning().briefTurnNs());

    final Cluster cluster;
    private final Subject subject;
    private final Simulation simulation;

    Script(Workload workload, int machines, int shards) {
        this(workload, Conditions.calm(machines, shards, TUNING));
    }

    Script(Workload workload, Conditions conditions) {
        this(workload, conditions, 1);
    }

    Script(Workload workload, Conditions conditions, long seed) {
        subject = workload.subject();
        simulation = new Simulation(subject, conditions, seed);
        cluster = simulation.cluster;
    }

    RunState state() {
        return cluster.log.state();
    }

    void runUntil(BooleanSupplier condition) {
        assertThat(simulation.runUntil(condition))
                .as("the moment came before the run stopped")
                .isTrue();
    }

    /** As {@link #runUntil}, but says whether the moment came. */
    boolean reaches(BooleanSupplier condition) {
        return simulation.runUntil(condition);
    }

    /** Runs until a host is sent the open epoch's call, and says whether that came. */
    boolean reachesCallForCheckpoints() {
        var calledEpoch = new AtomicInteger();
        cluster.lost = packet -> {
            if (PacketKind.of(packet) == PacketKind.DIRECTION
                    && Direction.CODEC.decode(PacketKind.body(packet)) instanceof Direction.View view
                    && view.standing().checkpointWanted()) {
                calledEpoch.set(view.standing().epoch());
            }
            return false;
        };
        return reaches(() -> calledEpoch.get() == state().execution().epoch());
    }

    void runUntilSaved(int results) {
        runUntil(() -> state().results().size() >= results);
    }

    /** Has every replay begin at the start of the run, until {@link Cluster#lost} is set again. */
    Script withoutCheckpoints() {
        cluster.lost = packet -> PacketKind.of(packet) == PacketKind.DIRECTION
                && switch (Direction.CODEC.decode(PacketKind.body(packet))) {
                    case Direction.View view -> view.standing().checkpointWanted();
                    case Direction.Prefetch _ -> true;
                    default -> false;
                };
        return this;
    }

    Verdict finish() {
        return simulation.finish();
    }

    Machine machineOf(String object) {
        return cluster.nodes.get(state().ownerOf(shardOf(object))).machine;
    }

    int shardOf(String object) {
        List<String> names =
                subject.outcome().histories().stream().map(History::name).toList();
        assertThat(names).contains(object);
        return cluster.layout.loadedOn(0).shardOf(names.indexOf(object));
    }

    /** Returns a node that has none of these objects, and is not the leader. */
    Node nodeWithout(String... objects) {
        List<Machine> taken = Stream.of(objects).map(this::machineOf).toList();
        return cluster.running().stream()
                .filter(node -> !taken.contains(node.machine) && node != leader().node)
                .findFirst()
                .orElseThrow();
    }

    /** Has the leader give an object's shard to a node, with no preparation. */
    void move(String object, Node target, RunCommand.Cause cause) {
        int epoch = state().execution().epoch();
        var move = new RunCommand.Move(shardOf(object), target.number, cause);
        var _ = leader().propose(new RunCommand.Reassign(epoch, List.of(move)));
        runUntil(() -> state().execution().isCurrent(move.shard(), epoch + 1));
    }

    /** Tells a shard what a coordinator would, in steps that are {@code gapNs} apart, and leaves the rest to the one that there is. */
    void orderHandover(int shard, Node successor, long gapNs) {
        Owner owner = state().execution().shards().get(shard).owner();
        Node node = cluster.nodes.get(owner.node());
        var named = new Direction.Successors(List.of(new StandbyAssignment(shard, successor.number)), true);
        var seal = new Direction.Seal(shard, owner.incarnation(), successor.number);
        for (int step = 0; step < 12; step++) {
            Direction direction = step % 4 == 0 ? named : seal;
            node.post(step * gapNs, () -> node.host.receive(node.number, direction.toPacket()));
        }
    }

    Leader leader() {
        return Objects.requireNonNull(cluster.log.leader());
    }

    /** Sums a counter over every node that there has been. */
    long count(String counter) {
        return cluster.nodes.stream()
                .mapToLong(node -> node.host.counters().get(counter))
                .sum();
    }

    void restart(Machine machine) {
        cluster.crash(machine);
        cluster.boot(machine);
    }
}
