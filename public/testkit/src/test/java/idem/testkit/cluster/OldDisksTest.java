package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.ClusterConfig;
import idem.testkit.simulation.Conditions;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old disks that once made the control group forget what it had saved. The simulator fails any second history. */
@Execution(ExecutionMode.CONCURRENT)
class OldDisksTest {
    /** The third founder has given up the replica that the other two remember, and holds its successor. */
    @Test
    void oneOldDiskAndOneThatWasOnlyDownDoNotReviveTheirGroup() {
        var scene = new Scene(Periods.on(2, 400), 3, 1);
        World world = scene.world;
        Server old = scene.followers().getFirst();
        Server down = scene.followers().getLast();
        Server third = world.leader();
        ModelDisk backup = old.disk.copy();
        world.kill(down, false);
        List<Server> later = List.of(world.addServer(), world.addServer());
        later.forEach(world::boot);
        scene.await("the later voters", 30, () -> scene.voters().containsAll(later));
        scene.restart(third);

        scene.cutPower();
        old.disk = backup;
        List.of(old, down, third).forEach(world::boot);
        scene.pass(15);
        later.forEach(world::boot);

        scene.finish();
    }

    /** The first disk is no longer stale once its node has joined, though its replica is still empty. */
    @Test
    void aDiskFromTheFoundingThatHasJoinedAgainHelpsToOutvoteAWipedOne() {
        var simulation =
                new ClusterSimulation(Periods.on(2, 400), Conditions.standard(3), ClusterConfig.USUAL_DIRECT_UP_TO, 1);
        World world = simulation.world;
        List<ModelDisk> backups =
                world.servers.stream().map(server -> server.disk.copy()).toList();
        assertThat(simulation.holdsWithin(seconds(30), simulation::isSettled)).isTrue();
        List<Server> followers = world.others(List.of(world.leader()));
        Server restored = followers.getFirst();
        world.kill(restored, false);
        restored.disk = backups.get(world.servers.indexOf(restored));
        world.boot(restored);
        Scene.stepUntil(world, () -> restored.disk.history != 0);

        world.servers.forEach(server -> world.kill(server, false));
        followers.getLast().disk = world.newDisk();
        world.servers.forEach(world::boot);

        assertThat(simulation.holdsWithin(seconds(60), simulation::isSettled)).isTrue();
    }

    /** In about one seed of four, a survey opens the empty replica before its node joins. */
    @Test
    void soDoesOneThatCameBackAfterAPowerCut() {
        LongStream.rangeClosed(1, 24).forEach(OldDisksTest::restoreInAPowerCutAndWipeInTheNext);
    }

    private static void restoreInAPowerCutAndWipeInTheNext(long seed) {
        var simulation = new ClusterSimulation(
                Periods.on(2, 400), Conditions.standard(3), ClusterConfig.USUAL_DIRECT_UP_TO, seed);
        World world = simulation.world;
        Server restored = world.servers.getFirst();
        ModelDisk backup = restored.disk.copy();
        assertThat(simulation.holdsWithin(seconds(30), simulation::isSettled)).isTrue();
        world.servers.forEach(server -> world.kill(server, false));
        restored.disk = backup;
        restored.logDelayNs = seconds(2);
        world.servers.forEach(world::boot);
        Scene.stepUntil(world, () -> restored.disk.history != 0);

        world.servers.forEach(server -> world.kill(server, false));
        restored.logDelayNs = 0;
        world.servers.getLast().disk = world.newDisk();
        world.servers.forEach(world::boot);

        boolean settled = simulation.holdsWithin(seconds(60), simulation::isSettled);
        assertThat(world.violations).isEmpty();
        assertThat(settled).as("the cluster has settled, with seed %d", seed).isTrue();
    }

    @Test
    void twoOldDisksOfAGroupThatHasGrownToFiveDoNotReviveTheFirstThree() {
        var scene = new Scene(Periods.on(2, 400), 3, 1);
        World world = scene.world;
        List<Server> founders = List.copyOf(world.servers);
        List<Server> old = List.of(world.leader(), scene.followers().getFirst());
        List<ModelDisk> backups = old.stream().map(server -> server.disk.copy()).toList();
        world.kill(scene.followers().getLast(), false);
        List<Server> later = List.of(world.addServer(), world.addServer(), world.addServer());
        later.forEach(world::boot);
        scene.await("the later voters", 30, () -> scene.voters().containsAll(later));
        scene.pass(1);

        scene.cutPower();
        old.getFirst().disk = backups.getFirst();
        old.getLast().disk = backups.getLast();
        founders.forEach(world::boot);
        scene.pass(15);
        later.forEach(world::boot);

        scene.finish();
    }

    @Test
    void twoOldDisksOfFiveWaitForTheOnlySoundHolder() {
        var scene = new Scene(Periods.on(2, 400), 5, 1);
        World world = scene.world;
        Server holder = world.leader();
        List<Server> old = scene.followers().subList(0, 2);
        List<Server> paused = scene.followers().subList(2, 4);
        List<ModelDisk> backups = old.stream().map(server -> server.disk.copy()).toList();
        paused.forEach(server -> world.pause(server, seconds(60)));
        scene.pass(5);

        scene.cutPower();
        old.getFirst().disk = backups.getFirst();
        old.getLast().disk = backups.getLast();
        world.others(List.of(holder)).forEach(world::boot);
        scene.pass(15);
        world.boot(holder);

        scene.finish();
    }

    @Test
    void twoOldDisksOfThreeDoNotOverruleASoundOneThatHasChangedItsReplica() {
        var scene = new Scene(Periods.on(2, 400), 3, 1);
        World world = scene.world;
        Server sound = scene.followers().getFirst();
        List<Server> old = world.others(List.of(sound));
        List<ModelDisk> backups = old.stream().map(server -> server.disk.copy()).toList();
        scene.restart(sound);
        Set<String> replicas = Set.copyOf(sound.disk.replicas.keySet());

        scene.cutPower();
        old.getFirst().disk = backups.getFirst();
        old.getLast().disk = backups.getLast();
        // It answers, but is too slow to be elected first.
        sound.logDelayNs = seconds(1.2);
        world.servers.forEach(world::boot);
        scene.pass(30);

        assertThat(sound.disk.replicas.keySet()).containsAll(replicas);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aFounderWhoseDiskGoesBackToWhenItVotedAloneWaitsForTheOthers(int grownTo) {
        var scene = new Scene(Periods.on(2, 400), 1, 1);
        World world = scene.world;
        Server founder = world.leader();
        ModelDisk backup = founder.disk.copy();
        while (world.servers.size() < grownTo) {
            world.boot(world.addServer());
        }
        scene.await("the new voters", 30, () -> scene.voters().size() == grownTo);
        scene.pass(3);

        scene.cutPower();
        founder.disk = backup;
        world.boot(founder);
        scene.pass(15);
        world.servers.forEach(world::boot);

        scene.finish();
    }

    @Test
    void aFounderThatIsAloneAgainReopensByItself() {
        var scene = new Scene(Periods.on(2, 2), 1, 1);
        World world = scene.world;
        Server founder = world.leader();
        Server second = world.addServer();
        world.boot(second);
        scene.await("two voters", 30, () -> scene.voters().size() == 2);
        scene.awaitEnd();
        scene.remove(second);
        world.kill(second, false);

        scene.cutPower();
        long term = scene.term();
        world.boot(founder);

        scene.await("a leader", 10, () -> scene.term() > term);
    }
}
