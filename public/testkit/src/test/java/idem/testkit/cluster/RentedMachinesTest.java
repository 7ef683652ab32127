package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.engine.run.ExecutionState;
import idem.engine.run.Fallback;
import idem.engine.run.RunCommand;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers, zones and notice, each in a scene of its own. */
@Execution(ExecutionMode.CONCURRENT)
class RentedMachinesTest {
    private static final Fleet FLEET = new Fleet(5, 3);

    @ParameterizedTest
    @CsvSource({"14, 1200", "4, 3500"})
    void aRunThatLosesEveryWorkerAndAZoneGoesOnFromItsFallback(int busyNodes, int periods) {
        var scene = new Scene(Periods.on(busyNodes, periods), Conditions.standard(14), FLEET, 1);
        World world = scene.world;
        scene.await(
                "a fallback", 90, () -> execution(world).fallbacks().stream().anyMatch(Fallback::secured));
        long fallbackMs = execution(world).fallbacks().getFirst().ranMs();
        scene.await("later commits", 30, () -> execution(world).ranMs() > fallbackMs + 3000);
        List<Long> rolledBackToMs = new ArrayList<>();
        world.history.observe(entry -> {
            if (entry.change instanceof Entry.Advance(long _, RunCommand.Reassign reassign)
                    && reassign.cause() == RunCommand.Cause.LOST_CHECKPOINT) {
                rolledBackToMs.add(execution(world).ranMs());
            }
        });
        assertThat(world.history.ledger().durableBlobs())
                .noneMatch(blob -> world.workers().stream().anyMatch(worker -> worker.disk.hasDurable(blob.sha256())));

        String zone = destroyEveryWorkerAndTheLeadersZone(world);

        scene.await("the rollback", 60, () -> !rolledBackToMs.isEmpty());
        world.rent(false, zone);
        world.rent(false, zone);
        scene.finish();
        assertThat(rolledBackToMs).containsExactly(fallbackMs);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aWorkerThatVanishesEveryTwoSecondsCostsNoCheckpoint(long seed) {
        var scene = new Scene(Periods.on(14, 400), Conditions.standard(14), new Fleet(3, 0), seed);
        World world = scene.world;
        List<RunCommand.Cause> causes = new ArrayList<>();
        world.history.observe(entry -> {
            if (entry.change instanceof Entry.Advance(long _, RunCommand.Reassign reassign)) {
                causes.add(reassign.cause());
            }
        });

        for (Server worker : world.dice.shuffled(world.workers())) {
            scene.pass(2);
            world.replace(worker);
        }

        assertThat(scene.simulation.client.stopped()).isEmpty();
        scene.finish();
        assertThat(execution(world).recoveries()).isGreaterThan(5);
        assertThat(causes).doesNotContain(RunCommand.Cause.LOST_CHECKPOINT);
    }

    @Test
    void aSmallRunThatIsTooShortForAFallbackOutlivesEveryWorkerAndAZone() {
        var scene = new Scene(Periods.on(4, 2500), Conditions.standard(14), FLEET, 1);
        World world = scene.world;
        scene.await("most results", 90, () -> scene.simulation.client.results.size() > 2400);
        assertThat(execution(world).ranMs())
                .as("its age, of the minute until a fallback")
                .isLessThan(60_000);
        String zone = destroyEveryWorkerAndTheLeadersZone(world);

        world.rent(false, zone);
        world.rent(false, zone);

        scene.finish();
        assertThat(scene.simulation.client.results).hasSize(2500);
    }

    @Test
    void aRunThatDoesNotFitTheServersWaitsForNewWorkers() {
        var scene = new Scene(Periods.on(9, 600), Conditions.standard(9), new Fleet(3, 0), 1);
        World world = scene.world;
        world.workers().forEach(world::destroy);
        scene.await(
                "their being forgotten",
                60,
                () -> world.history.ledger().roster().members() == 3);

        for (int time = 0; time < 4; time++) {
            scene.pass(3);
            world.servers.forEach(server -> server.node.runOutOfMemory(1));
        }

        scene.pass(40);
        assertThat(scene.simulation
                        .client
                        .cluster()
                        .orElseThrow()
                        .runs()
                        .getFirst()
                        .blockedReason())
                .contains("add nodes");
        IntStream.range(0, 6).forEach(_ -> world.rent(true, ""));
        scene.finish();
    }

    @Test
    void workersAndTheLeaderThatAreGivenNoticeCostNoRecovery() {
        var scene = new Scene(Pipeline.on(12, 600), Conditions.standard(14), new Fleet(6, 0), 1);
        World world = scene.world;
        scene.pass(4);
        List<Server> leaving = Stream.concat(world.workers().stream(), Stream.of(world.leader()))
                .toList();

        leaving.forEach(server -> {
            var _ = world.giveNotice(server, Duration.ofSeconds(30));
        });

        scene.await("their leaving", 15, () -> Collections.disjoint(leaving, world.servers));
        assertThat(scene.voters()).hasSize(5).doesNotContainAnyElementsOf(leaving);
        assertThat(scene.simulation.client.stopped()).isEmpty();
        scene.finish();
        assertThat(execution(world).recoveries()).isZero();
        assertThat(world.history.ledger().roster().members())
                .as("the servers alone")
                .isEqualTo(6);
    }

    @Test
    void nodesThatAreAllGivenNoticeStopSoonAndTakeWorkWhenTheyAreBack() {
        var scene = new Scene(Periods.on(4, 200), Conditions.standard(7), FLEET, 1);
        World world = scene.world;
        List<Server> all = List.copyOf(world.servers);

        all.forEach(server -> {
            var _ = world.giveNotice(server, Duration.ofSeconds(30));
        });

        scene.await("their leaving", 7, world.servers::isEmpty);
        world.servers.addAll(all);
        all.forEach(world::boot);
        scene.finish();
        assertThat(world.history.ledger().roster().disks()).allMatch(NodeRecord::stays);
    }

    @Test
    void aWorkerThatWasForgottenJoinsAgain() {
        var scene = new Scene(Periods.on(2, 20), Conditions.standard(6), FLEET, 1);
        World world = scene.world;

        world.partition(world.workers(), Scene.seconds(50));

        scene.await(
                "its being forgotten", 45, () -> world.history.ledger().roster().members() == 5);
        scene.await("its return", 40, () -> world.history.ledger().roster().members() == 6);
        scene.finish();
    }

    @Test
    void theRecordsOfManyWorkersThatHaveGoneAreErasedEverywhere() {
        var scene = new Scene(Periods.on(2, 20), Conditions.standard(4), new Fleet(3, 0), 1);
        World world = scene.world;
        List<Server> cutOff = world.workers();
        long healsNs = world.timeline.nowNs() + Scene.seconds(90);

        for (int batch = 0; batch < 10; batch++) {
            List<Server> before = List.copyOf(world.servers);
            IntStream.range(0, 8).forEach(_ -> world.rent(true, ""));
            // A partition leaves out later machines, through which the worker would answer the leader.
            world.partition(cutOff, healsNs - world.timeline.nowNs());
            scene.pass(3);
            world.others(before).forEach(world::destroy);
        }
        scene.pass(60);

        scene.finish();
        scene.pass(2);
        List<NodeRecord> records = world.history.ledger().roster().disks();
        assertThat(records).hasSizeLessThan(30);
        assertThat(records.getLast().disk())
                .as("of the worker that was only cut off")
                .isEqualTo(84);
        assertThat(world.servers)
                .allSatisfy(server -> assertThat(
                                server.node.member.membership().directory().records())
                        .containsExactlyElementsOf(records));
    }

    @Test
    void workersThatAreCutOffJustAsTheyJoinReturnAfterTheyAreForgotten() {
        var scene = new Scene(Periods.on(2, 5), Conditions.standard(4), new Fleet(3, 0), 1);
        World world = scene.world;
        scene.finish();
        var joined = new AtomicInteger();
        // Some are admitted, but never get a view that has their own record.
        world.history.observe(entry -> {
            if (entry.change instanceof Entry.Join(NodeIdentity who) && joined.incrementAndGet() <= 12) {
                world.timeline.after(
                        joined.get() * Timeline.MS,
                        () -> world.partition(List.of(world.serverAt(who.address())), Scene.seconds(90)));
            }
        });

        IntStream.range(0, 12).forEach(_ -> world.rent(true, ""));
        scene.pass(85);

        assertThat(world.history.ledger().roster().members()).isEqualTo(4);
        scene.await("their return", 60, () -> world.history.ledger().roster().members() == 16);
        scene.finish();
    }

    @Test
    void aServerIsForgottenAfterAnHourAndMayReturnWithAnOldDisk() {
        var scene = new Scene(Periods.on(2, 5), 3, 1);
        World world = scene.world;
        Server away = scene.followers().getFirst();
        ModelDisk old = away.disk.copy();
        scene.finish();

        world.destroy(away);

        assertThat(scene.await(
                        "its being forgotten",
                        3700,
                        () -> world.history.ledger().roster().members() == 2))
                .isGreaterThan(3600);
        away.disk = old;
        world.servers.add(away);
        scene.cutPower();
        world.boot(away);
        scene.pass(20);
        world.servers.forEach(world::boot);
        scene.pass(20);
        scene.finish();
        assertThat(scene.voters()).hasSize(3);
    }

    @Test
    void replicasSpreadToZonesThatAreAddedLater() {
        var scene = new Scene(Periods.on(2, 20), Conditions.standard(5), new Fleet(5, 1), 1);
        World world = scene.world;
        List<Server> first = List.copyOf(world.servers);

        Stream.of("b", "b", "c", "c").forEach(zone -> world.rent(false, zone));

        scene.finish();
        assertThat(scene.voters().stream()
                        .collect(Collectors.groupingBy(voter -> voter.zone, Collectors.counting()))
                        .values())
                .containsExactlyInAnyOrder(1L, 2L, 2L);
        first.forEach(world::destroy);
        assertThat(world.history.ledger().durableBlobs())
                .isNotEmpty()
                .allMatch(blob -> world.copiesOf(blob.sha256()) > 0);
    }

    /** A voter that is silent keeps its replica for 15 s longer than one that refuses connections. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSpareThatVanishesBeforeItHasTakenItsReplicaHoldsUpNoOther(boolean lostVoterIsSilent) {
        var scene = new Scene(Periods.on(8, 600), 8, 1);
        World world = scene.world;
        List<Server> spares = scene.spares();
        List<Server> others = spares.subList(1, spares.size());
        others.forEach(other -> setDraining(scene, other, true));
        spares.getFirst().logDelayNs = Scene.seconds(60);
        Server lost = scene.followers().getFirst();
        if (lostVoterIsSilent) {
            world.destroy(lost);
            scene.pass(15);
        } else {
            world.kill(lost, true);
        }
        scene.pass(2);
        assertThat(scene.voters()).contains(lost);
        others.forEach(other -> setDraining(scene, other, false));

        world.destroy(spares.getFirst());

        scene.await("a new voter", 3, () -> !scene.voters().contains(lost));
    }

    @Test
    void fourServersInThreeZonesKeepOneReplicaInEach() {
        var scene = new Scene(Periods.on(2, 20), Conditions.standard(4), new Fleet(4, 3), 1);

        scene.finish();

        assertThat(scene.voters()).extracting(voter -> voter.zone).hasSize(3).doesNotHaveDuplicates();
    }

    @Test
    void aGroupThatHasDroppedOneOfFiveServersOutlivesAZone() {
        var scene = new Scene(Periods.on(2, 20), Conditions.standard(5), FLEET, 1);
        World world = scene.world;
        scene.finish();
        Server stopped = world.servers.getLast();
        String fullZone = world.servers.getFirst().zone;
        world.kill(stopped, true);
        scene.await("the end of its replica", 30, () -> !scene.voters().contains(stopped));
        scene.pass(10);

        world.servers.stream()
                .filter(server -> server.zone.equals(fullZone))
                .forEach(server -> world.kill(server, false));

        var committed = scene.simulation.client.ask(new Request.SkipRuns(0), Reply.Done.class);
        scene.await("a commit", 60, committed::isDone);
        world.servers.forEach(world::boot);
        scene.await("five voters", 60, () -> scene.voters().containsAll(world.servers));
    }

    private static String destroyEveryWorkerAndTheLeadersZone(World world) {
        String zone = world.leader().zone;
        world.servers.stream()
                .filter(server -> server.worker || server.zone.equals(zone))
                .toList()
                .forEach(world::destroy);
        return zone;
    }

    private static void setDraining(Scene scene, Server server, boolean draining) {
        var done = scene.simulation.client.ask(new Request.Drain(server.address, draining), Reply.Done.class);
        scene.await("the answer", 5, done::isDone);
    }

    private static ExecutionState execution(World world) {
        return world.history.run().orElseThrow().execution();
    }
}
