package idem.testkit.simulation;

import idem.engine.host.HostSettings;
import idem.engine.host.RunHost;
import idem.engine.ports.Network;
import idem.engine.ports.Threads;
import idem.engine.protocol.Direction;
import idem.engine.wire.PacketKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One life of one process: a production host, with the clock, workers and network that it is handed. */
final class Node implements Network, Threads {
    static final long TICK_NS = 20 * Timeline.MS;

    private static final long SICK_PERIOD_NS = SickMachines.PERIOD.toNanos();

    final int number;
    /** The number of the node that ran on its machine before it, or its own. */
    final int former;

    final Machine machine;
    final int cores;
    RunHost host;
    final NodeBlobs blobs;
    boolean draining;

    /** Stands for a worker in a call that can't be paused, and that outlasts its host. */
    boolean hasStraggler;

    /** Checkpoints are not counted, whether they come from a disk or from a shard. */
    long bytesFromOthers;

    private final Cluster cluster;
    private final Timeline timeline;
    private final Dice dice;
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final List<Runnable> heldUp = new ArrayList<>();
    /** Like {@link System#nanoTime}, each process's clock starts anywhere. */
    private final long originNs;

    private long clockNs;
    private int busyWorkers;
    private boolean working;
    private int pauses;
    private boolean dead;
    private @Nullable Leader believedLeader;

    Node(int number, Machine machine, Cluster cluster) {
        this.number = number;
        former = cluster.nodes.stream()
                .filter(node -> node.machine == machine)
                .mapToInt(node -> node.number)
                .max()
                .orElse(number);
        this.machine = machine;
        this.cluster = cluster;
        timeline = cluster.timeline;
        dice = cluster.dice;
        cores = dice.between(1, 3);
        originNs = dice.anyLong();
        blobs = new NodeBlobs(this, cluster);
        host = newHost();
        post(dice.upTo(TICK_NS), this::tick);
    }

    /** Lists the nodes that a membership would show as live. */
    List<Integer> liveNodes() {
        return cluster.running().stream().map(node -> node.number).toList();
    }

    private RunHost newHost() {
        HostSettings settings = cluster.conditions.settings();
        var fresh = new RunHost(
                number,
                cluster.log.state().plan(),
                this,
                blobs,
                this,
                this::nanoTime,
                () -> originNs + Math.max(clockNs, timeline.nowNs()),
                new HostSettings(
                        cores,
                        settings.heapBytes(),
                        settings.backlogBytes(),
                        settings.tuning().withAuditOfIdleObjects()),
                _ -> cluster.layout.loadedOn(number),
                cluster.caches == null ? null : cluster.caches.open(this));
        if (settings.heapBytes() != HostSettings.ENDLESS_HEAP) {
            fresh.useRoom(() -> Footprint.bytesOn(this) > settings.heapBytes() / 4 * 3);
        }
        return fresh;
    }

    /** Does something in this process later: not while it is paused or its sick machine stands still, and never once it is dead. */
    void post(long delayNs, Runnable action) {
        long intoPeriodNs = (timeline.nowNs() + delayNs) % SICK_PERIOD_NS;
        long stillNs = intoPeriodNs < SICK_PERIOD_NS / cluster.slowdownOf(machine) ? 0 : SICK_PERIOD_NS - intoPeriodNs;
        timeline.after(delayNs + stillNs, () -> {
            if (isPaused()) {
                heldUp.add(action);
            } else if (!dead) {
                action.run();
            }
        });
    }

    long nanoTime() {
        Consumer<Node> mishap = cluster.midSlice;
        if (working && mishap != null) {
            working = false;
            try {
                mishap.accept(this);
            } finally {
                working = true;
            }
        }
        clockNs = Math.max(clockNs, timeline.nowNs())
                + (working ? cluster.slowdownOf(machine) * dice.upTo(cluster.conditions.clockStepNs()) : 1);
        return originNs + clockNs;
    }

    @Override
    public void toHost(int node, byte[] packet) {
        timeline.witness(Arrays.hashCode(packet));
        Node receiver = cluster.nodes.get(node);
        if (cluster.lost.test(packet)
                || (cluster.deafToViews.contains(receiver) && isA(Direction.View.class, packet))) {
            return;
        }
        cluster.wires.send(machine, receiver, () -> {
            receiver.bytesFromOthers += node == number || isA(Direction.Prefetch.class, packet) ? 0 : packet.length;
            receiver.receive(number, packet);
        });
    }

    /** Small nodes stand for those of a large cluster, so that both kinds meet in a schedule. */
    @Override
    public boolean sharesWrites() {
        return cores < 3;
    }

    private static boolean isA(Class<? extends Direction> kind, byte[] packet) {
        return PacketKind.of(packet) == PacketKind.DIRECTION
                && kind.isInstance(Direction.CODEC.decode(PacketKind.body(packet)));
    }

    private void receive(int from, byte[] packet) {
        RunHost receiver = host;
        receiver.receive(from, packet);
        if (cluster.replays != null && PacketKind.of(packet) == PacketKind.DIRECTION) {
            receiver.offerTo(cluster.replays.current());
        }
        if (receiver.isSpent()) {
            receiver.close();
            host = newHost();
            host.succeed(receiver);
        }
    }

    @Override
    public void toCoordinator(byte[] packet) {
        timeline.witness(Arrays.hashCode(packet));
        Leader leader = believedLeader;
        if (leader != null) {
            cluster.wires.send(machine, leader.node, () -> leader.receive(number, packet));
        }
    }

    /** Has the worker that is running lose so much time before it next reads its clock. */
    void standStill(long ns) {
        clockNs = Math.max(clockNs, timeline.nowNs()) + ns;
    }

    void pause() {
        pauses++;
    }

    void resume() {
        if (--pauses == 0) {
            heldUp.forEach(action -> post(0, action));
            heldUp.clear();
        }
    }

    boolean isPaused() {
        return pauses > 0;
    }

    /** The host is not even closed: nothing of this process runs again. */
    void kill() {
        dead = true;
    }

    boolean isDead() {
        return dead;
    }

    private void tick() {
        Leader leader = cluster.log.leader();
        if (leader != null
                && !leader.equals(believedLeader)
                && cluster.wires.canAsk(machine, leader.node.machine)
                && dice.oneIn(4)) {
            believedLeader = leader;
            host.connectionReset(leader.node.number);
        }
        host.tick();
        post(TICK_NS, this::tick);
    }

    @Override
    public boolean areWantedByOthers() {
        return false;
    }

    @Override
    public boolean hasStragglers() {
        return hasStraggler;
    }

    @Override
    public boolean areWanted() {
        return !tasks.isEmpty();
    }

    @Override
    public void execute(Runnable task) {

        if (cluster.eager && !working) {
            run(task);
            return;
        }
        tasks.addLast(task);
        if (busyWorkers < cores) {
            busyWorkers++;
            awaitWorker();
        }
    }

    private void awaitWorker() {
        long aheadNs = Math.max(0, clockNs - timeline.nowNs());
        post(aheadNs + dice.upTo(cluster.conditions.workerDelayNs()), this::work);
    }

    private void work() {
        Runnable task = tasks.pollFirst();
        if (task == null) {
            busyWorkers--;
            return;
        }
        run(task);
        awaitWorker();
    }

    private void run(Runnable task) {
        working = true;
        task.run();
        working = false;
    }
}
