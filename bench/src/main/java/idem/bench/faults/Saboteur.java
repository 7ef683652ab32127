package idem.bench.faults;

import idem.bench.history.Event;
import idem.bench.history.History;
import idem.cluster.client.ClusterClient;
import idem.cluster.local.FaultInjector;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.LocalNode;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.transport.Address;
import idem.cluster.transport.Faults;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/** A schedule's hands and eyes: it finds victims, strikes them, undoes each fault in its time, and records it all. */
public final class Saboteur {
    private static final Duration POLL = Duration.ofMillis(50);

    /** A sick node may be slow to answer a request about its links. */
    private static final Duration PATIENCE_WITH_SICK = Duration.ofSeconds(60);

    private final LocalCluster cluster;
    private final ClusterClient client;
    private final long run;
    private final History history;
    private final List<Target> targets;
    private final CountDownLatch over = new CountDownLatch(1);
    private final List<FutureTask<Boolean>> undoings = new ArrayList<>();

    /** The nodes must have been started with {@code links}, to which they return after a cut. */
    public Saboteur(
            LocalCluster cluster, Faults links, SickNodes sick, ClusterClient client, long run, History history) {
        this.cluster = cluster;
        this.client = client;
        this.run = run;
        this.history = history;
        FaultInjector injector = new FaultInjector(cluster, sick.areAny() ? PATIENCE_WITH_SICK : Duration.ZERO);
        this.targets = cluster.nodes().stream()
                .map(node -> new Target(injector, node, links, sick))
                .toList();
    }

    /** Plays a schedule, and returns when every fault has been undone. */
    public void play(Schedule schedule) throws IOException, InterruptedException {
        schedule.play(this);
        awaitUndone();
    }

    /** Says that the run is over, so that the schedule stops and its faults are undone early. */
    public void stop() {
        over.countDown();
    }

    /** Waits, and says whether the run is still going. */
    boolean sleep(Duration time) throws InterruptedException {
        return !over.await(time.toNanos(), TimeUnit.NANOSECONDS);
    }

    History history() {
        return history;
    }

    List<LocalNode> nodes() {
        return cluster.nodes();
    }

    /** Returns the nodes that are neither dead nor paused, in a random order. */
    List<LocalNode> awake(Random random) {
        List<LocalNode> nodes = new ArrayList<>(cluster.nodes());
        Collections.shuffle(nodes, random);
        nodes.removeIf(node -> !targets.get(node.index()).isAwake());
        return nodes;
    }

    List<LocalNode> leader() {
        return List.of(cluster.nodeAt(client.status().leader().address()));
    }

    List<LocalNode> voters() {
        return client.status().voters().stream().map(cluster::nodeAt).toList();
    }

    /** Returns the node that runs an object, or none if the run has stopped. */
    List<LocalNode> running(String object) {
        return client.nodeOf(run, object).map(node -> cluster.nodeAt(node.address())).stream()
                .toList();
    }

    long committedEpoch() {
        return client.watch(run, history.all(Event.Saved.class).size(), Duration.ZERO)
                .status()
                .committedEpoch();
    }

    void copyDisk(LocalNode node) throws IOException, InterruptedException {
        targets.get(node.index()).copyDisk();
    }

    /** Starts a fault, which is undone in the background. {@code who} says why these are the victims. */
    void strike(Fault fault, String who, List<LocalNode> victims, Duration lasting)
            throws IOException, InterruptedException {
        if (victims.isEmpty() || !sleep(Duration.ZERO)) {
            return;
        }
        String what =
                fault + " " + who + " " + victims.stream().map(LocalNode::index).toList();
        List<Address> others = cluster.nodes().stream()
                .filter(node -> !victims.contains(node))
                .map(LocalNode::address)
                .toList();
        history.add(new Event.Struck(what));
        for (LocalNode victim : victims) {
            targets.get(victim.index()).suffer(fault, others);
        }
        for (LocalNode victim : victims) {
            FutureTask<Boolean> undoing = new FutureTask<>(() -> {
                sleep(lasting);
                targets.get(victim.index()).recover(fault, others);
                if (victim.equals(victims.getLast())) {
                    history.add(new Event.Healed(what));
                }
                return true;
            });
            undoings.add(undoing);
            Thread.ofPlatform().daemon().start(undoing);
        }
    }

    void awaitUndone() throws IOException, InterruptedException {
        for (FutureTask<Boolean> undoing : undoings) {
            try {
                undoing.get();
            } catch (ExecutionException e) {
                throw new IOException("could not undo a fault: " + e.getCause(), e);
            }
        }
        undoings.clear();
    }

    /** Waits until every node is live and every replica of the control group is serving, or the run is over. */
    void awaitSettled() throws InterruptedException {
        ClusterStatus status;
        do {
            status = client.status();
        } while (!(status.settled() && status.live().size() == targets.size()) && sleep(POLL));
    }
}
