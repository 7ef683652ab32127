package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NodeState;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterId;
import idem.cluster.transport.Address;
import idem.engine.ports.BlobRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Machines come and go while a run saves results, and afterwards. Each loss comes as early as the documents allow. */
class ChurnTest {
    private static final int STEPS = 10;

    private Scene scene;
    private World world;
    private Random random;
    private final List<String> story = new ArrayList<>();

    /** Set the properties {@code idem.firstSeed} and {@code idem.seeds} for a longer search. */
    static LongStream seeds() {
        long first = Long.getLong("idem.firstSeed", 1);
        return LongStream.range(first, first + Integer.getInteger("idem.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aSettledClusterHasEverythingOnAMajorityOfItsVoters(long seed) {
        random = new Random(seed * 0x9E3779B97F4A7C15L);
        scene = new Scene(Periods.on(2, 150), 1 + (int) (seed % 8), seed);
        world = scene.world;
        for (int step = 0; step < STEPS; step++) {
            awaitSettled();
            change();
        }
        awaitSettled();
        scene.awaitEnd();

        assertThat(scene.simulation.client.results).as("%s", story).hasSize(150);
    }

    private void change() {
        List<Server> voters = world.dice.shuffled(scene.voters());
        Server any = world.dice.shuffled(world.servers).getFirst();
        int minority = (voters.size() - 1) / 2;
        int choice = random.nextInt(7);
        story.add(choice + " with " + voters.size() + " voters of " + world.servers.size());
        switch (choice) {
            case 0 -> {
                for (int added = random.nextInt(3); added >= 0; added--) {
                    world.boot(world.addServer());
                }
            }
            case 1 -> {
                List<Server> spares = scene.spares();
                voters.stream()
                        .filter(server -> !isFounder(server))
                        .limit(minority)
                        .forEach(this::destroy);
                spares.stream()
                        .filter(server -> random.nextBoolean() && !isFounder(server))
                        .forEach(this::destroy);
            }
            case 2 -> {
                if (world.servers.size() > 1 && !isFounder(any)) {
                    if (world.servers.size() == 2) {
                        // A drain leaves two copies for as long as another machine may return.
                        unremoved().forEach(this::remove);
                    }
                    remove(any.address);
                    destroy(any);
                }
            }
            case 3 ->
                voters.stream().limit(minority).forEach(server -> {
                    world.kill(server, false);
                    server.disk = world.newDisk();
                    world.boot(server);
                });
            case 4 -> {
                world.pause(any, Scene.seconds(1 + random.nextInt(40)));
                scene.pass(random.nextInt(45));
            }
            case 5 -> scene.pass(random.nextInt(40));
            default -> {
                world.kill(any, true);
                scene.pass(random.nextInt(10));
                world.boot(any);
            }
        }
    }

    /** The client finds the cluster through its founders, so the first of them stays. */
    private boolean isFounder(Server server) {
        return server == world.servers.getFirst();
    }

    private void awaitSettled() {
        long deadlineNs = world.timeline.nowNs() + Scene.seconds(300);
        for (ClusterStatus now = status(); !isSettled(now); now = status()) {
            assertThat(world.timeline.nowNs())
                    .as("settled after %s: %s %s %s", story, now.groupIsWhole(), now.copies(), now.voters())
                    .isLessThan(deadlineNs);
            scene.pass(0.02);
            if (world.timeline.nowNs() > deadlineNs - Scene.seconds(280) && keepsDeadReplicas()) {
                scene.voters().stream()
                        .filter(voter -> !world.servers.contains(voter))
                        .findFirst()
                        .ifPresent(voter -> remove(voter.address));
            }
        }
        List<Server> voters = scene.voters();
        for (BlobRef blob : world.history.ledger().durableBlobs()) {
            long holders = voters.stream()
                    .filter(voter -> world.servers.contains(voter) && voter.disk.hasDurable(blob.sha256()))
                    .count();
            assertThat(holders)
                    .as("of %d voters, after %s", voters.size(), story)
                    .isGreaterThan(voters.size() / 2);
        }
    }

    /** As docs/internals/control-group.md says, only such a group must be told that a machine is gone. */
    private boolean keepsDeadReplicas() {
        return scene.voters().size() < VoterId.MOST && scene.voters().containsAll(world.servers);
    }

    private boolean isSettled(ClusterStatus status) {
        return status.settled()
                && status.live().size() == world.servers.size()
                && status.live().stream()
                        .allMatch(node -> node.who().folder().equals(world.serverAt(node.address()).disk.folder));
    }

    private ClusterStatus status() {
        var status = scene.simulation.client.ask(new Request.Status(), Reply.Status.class);
        scene.await("the status after " + story, 120, status::isDone);
        return status.join().status();
    }

    private List<Address> unremoved() {
        return status().nodes().stream()
                .filter(node -> node.standing() == NodeState.SUSPECTED)
                .map(NodeRecord::address)
                .toList();
    }

    private void remove(Address node) {
        long deadlineNs = world.timeline.nowNs() + Scene.seconds(120);
        while (true) {
            var reply = scene.simulation.client.ask(new Request.Remove(node), Reply.class);
            scene.await("an answer", 120, reply::isDone);
            if (reply.join() instanceof Reply.Done) {
                return;
            }
            assertThat(world.timeline.nowNs())
                    .as("%s after %s", reply.join(), story)
                    .isLessThan(deadlineNs);
            scene.pass(0.05);
        }
    }

    private void destroy(Server server) {
        world.kill(server, false);
        world.servers.remove(server);
    }
}
