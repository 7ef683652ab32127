package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.RunOptions;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.ClusterConfig;
import idem.testkit.simulation.Campaign;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Dice;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Verdict;
import idem.testkit.simulation.Violation.Promise;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/**
 * Runs come and go beside one that stays, and that shares their results, while random faults strike. The property
 * {@code idem.schedules} makes a longer search, and {@code idem.skip} names the first seed.
 */
class DeletionSchedulesTest {
    private static final int SCHEDULES = Integer.getInteger("idem.schedules", 40);
    private static final int THREADS = Math.min(6, Runtime.getRuntime().availableProcessors());
    private static final int VISITORS = 6;

    @Test
    void nothingIsLostAndNothingComesBack() {
        Subject subject = Periods.on(2, 10);
        Campaign campaign = Campaign.run(
                seed -> ClusterSimulation.onOwnThread(() -> play(subject, seed)),
                Integer.getInteger("idem.skip", 0),
                SCHEDULES,
                THREADS);

        assertThat(campaign.failures())
                .withFailMessage(
                        () -> campaign.describeFailure(seed -> "this test with -Didem.schedules=1 -Didem.skip=" + seed))
                .isEmpty();
    }

    @Test
    void theRetentionRuleEmptiesTheDisksButForWhatAHeldRunShares() {
        var scene = new Scene(Periods.on(2, 3), 3, 1);
        Client client = scene.simulation.client;
        World world = scene.world;
        client.submit("held", "", RunOptions.NONE, _ -> {});
        scene.await(
                "both ends",
                60,
                () -> world.history.ledger().lastRun() == 2
                        && world.history.ledger().running().isEmpty());
        var _ = client.ask(new Request.Hold("held", "audit"), Reply.Done.class)
                .thenCompose(_ -> client.ask(new Request.Retain(100_000, false), Reply.Done.class));

        assertThat(scene.await("the deletion", 200, () -> world.history.run().isEmpty()))
                .isBetween(100.0, 110.0);
        scene.pass(1900);
        assertThat(client.results).isNotEmpty().allMatch(result -> world.copiesOf(result.sha256()) == 3);

        var _ = client.ask(new Request.Hold("held", ""), Reply.Done.class);
        scene.await("empty disks", 60, () -> world.servers.stream().allMatch(server -> server.disk.blobs.isEmpty()));
        assertThat(world.servers)
                .allMatch(server -> server.disk.index.readAll().records().size() == 1);
    }

    @Test
    void aRunThatIsDeletedTheMomentThatItEndsLeavesTheDisksAsSoon() {
        var scene = new Scene(Periods.on(2, 3), 3, 1);
        Client client = scene.simulation.client;
        BooleanSupplier areGone =
                () -> client.results.stream().allMatch(result -> scene.world.copiesOf(result.sha256()) == 0);
        scene.awaitEnd();
        scene.pass(5);
        var _ = client.ask(new Request.Delete("only"), Reply.Done.class);
        scene.await("the first collection", 60, areGone);

        for (int visitor = 0; visitor < VISITORS; visitor++) {
            String identity = "visitor " + visitor;
            var accepted = new CompletableFuture<Long>();
            var deleted = accepted.thenCompose(_ -> client.ask(new Request.Delete(identity), Reply.Done.class));
            // Each comes at another point between two rounds of collection.
            scene.pass(0.1 * visitor);
            client.submit(identity, "", RunOptions.NONE, accepted::complete);

            scene.await("the deletion", 60, deleted::isDone);
            assertThat(areGone.getAsBoolean()).isFalse();
            scene.await("the collection of " + identity, 60, areGone);
        }
    }

    private static Verdict play(Subject subject, long seed) {
        var simulation =
                new ClusterSimulation(subject, Conditions.draw(new Dice(seed)), ClusterConfig.USUAL_DIRECT_UP_TO, seed);
        World world = simulation.world;
        if (!simulation.start()
                || !simulation.await(
                        "no run began", seconds(200), () -> world.history.run().isPresent())) {
            return simulation.verdict();
        }
        var faults = new RandomFaults(world, simulation.client);
        Set<String> deleted = new HashSet<>();
        world.history.observe(entry -> entry.ledger.runs().stream()
                .filter(run -> deleted.contains(run.identity()))
                .forEach(run -> world.breach(Promise.P2).accept(run.identity() + " has come back")));
        visit(simulation, deleted);
        var _ = simulation.finish(() -> faults.areOver() && deleted.size() == VISITORS);
        simulation.await(
                "a disk did not forget the deleted runs",
                seconds(60),
                () -> world.servers.stream()
                        .allMatch(server -> new ResultIndex(server.disk.index)
                                .summary()
                                .known()
                                .keySet()
                                .equals(Set.of("only"))));
        return simulation.verdict();
    }

    /** Submits a run, perhaps cancels it, deletes it as soon as it may or some time later, and goes on to the next. */
    private static void visit(ClusterSimulation simulation, Set<String> deleted) {
        World world = simulation.world;
        Client client = simulation.client;
        String identity = "visitor " + deleted.size();
        client.submit(
                identity,
                "",
                RunOptions.NONE,
                run -> world.timeline.after(world.dice.upTo(2 * world.conditions.faultGapNs()), () -> {
                    if (world.dice.oneIn(2)) {
                        var _ = client.ask(new Request.Cancel(run), Reply.class);
                    }
                    var _ = client.ask(new Request.Delete(identity), Reply.Done.class)
                            .thenRun(() -> {
                                deleted.add(identity);
                                if (deleted.size() < VISITORS) {
                                    visit(simulation, deleted);
                                }
                            });
                }));
    }
}
