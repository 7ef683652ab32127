package idem.audit.faults;

import idem.audit.record.Logbook;
import idem.audit.record.Observation;
import idem.audit.record.Promise;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.local.FaultInjector;
import idem.cluster.local.LocalCluster;
import idem.cluster.local.LocalNode;
import idem.cluster.protocol.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * The cluster under audit, and the choosing and waiting that go with each fault.
 *
 * @param aimed whether faults seek out the node on which a run is gathered, which chance would seldom strike
 */
record Site(
        LocalCluster cluster,
        FaultInjector injector,
        ClusterClient client,
        Logbook logbook,
        RandomGenerator random,
        boolean aimed) {
    /** How long the cluster may take over anything that it does by itself, once a fault has ended. */
    static final Duration TIME_TO_HEAL = Duration.ofSeconds(90);

    private static final Duration TIME_TO_GATHER = Duration.ofSeconds(12);

    interface Condition {
        boolean holds() throws IOException;
    }

    /** Draws some nodes, or all if there are too few. Half of the time the first is the leader, whose failure does the most harm. */
    List<LocalNode> draw(int count) {
        List<LocalNode> nodes = shuffled(cluster.nodes());
        if (random.nextBoolean()) {
            Collections.swap(
                    nodes,
                    0,
                    nodes.indexOf(cluster.nodeAt(client.status().leader().address())));
        }
        target().ifPresent(node -> {
            Collections.swap(nodes, 0, nodes.indexOf(node));
            logbook.add(new Observation.Aimed(logbook.nowMs(), node.address().toString()));
        });
        return nodes.subList(0, Math.min(count, nodes.size()));
    }

    /** If faults are aimed, gives some run time to gather. Nothing promises that one will. */
    void awaitTarget() throws IOException, InterruptedException {
        long untilMs = logbook.nowMs() + TIME_TO_GATHER.toMillis();
        while (aimed && logbook.nowMs() < untilMs && !holds(() -> target().isPresent())) {
            Thread.sleep(100);
        }
    }

    private Optional<LocalNode> target() {
        if (!aimed) {
            return Optional.empty();
        }
        ClusterStatus status = client.status();
        return status.live().stream()
                .filter(node -> status.runs().stream().anyMatch(run -> Observation.Gathered.isOn(node.node(), run)))
                .findFirst()
                .map(node -> cluster.nodeAt(node.address()));
    }

    List<LocalNode> shuffled(List<LocalNode> nodes) {
        List<LocalNode> shuffled = new ArrayList<>(nodes);
        Collections.shuffle(shuffled, random);
        return shuffled;
    }

    List<LocalNode> others(List<LocalNode> some) {
        return cluster.nodes().stream().filter(node -> !some.contains(node)).toList();
    }

    void linger(int leastMs, int mostMs) throws InterruptedException {
        Thread.sleep(random.nextInt(leastMs, mostMs));
    }

    /** Waits until every node is live and every seat is filled, after which the cluster tolerates as much as ever. */
    void awaitWhole() throws IOException, InterruptedException {
        await("all nodes to be live, and every seat filled", () -> {
            ClusterStatus status = client.status();
            return status.settled()
                    && status.voters().size() == Math.min(5, cluster.nodes().size())
                    && status.live().size() == cluster.nodes().size();
        });
    }

    void await(String what, Condition condition) throws IOException, InterruptedException {
        long untilMs = logbook.nowMs() + TIME_TO_HEAL.toMillis();
        while (!holds(condition)) {
            if (logbook.nowMs() > untilMs) {
                logbook.breach(Promise.CARRIES_ON, "waited in vain for " + what);
                return;
            }
            Thread.sleep(200);
        }
    }

    private static boolean holds(Condition condition) throws IOException {
        try {
            return condition.holds();
        } catch (ClusterException silence) {
            return false;
        }
    }
}
