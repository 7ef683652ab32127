package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicasTest {
    /** Random schedules found this: the founder's log named the new replica, whose own log named nobody. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aGroupThatGrewToTwoOutlastsARestartBeforeItsNewReplicaHasLoggedAnything(boolean ofBoth) {
        var scene = new Scene(Periods.on(2, 2), 1, 1);
        World world = scene.world;
        world.doomedSenders = 1;
        Server newcomer = world.addServer();
        world.boot(newcomer);
        scene.await("the new replica", 10, () -> !newcomer.disk.replicas.isEmpty());
        scene.pass(0.5);

        (ofBoth ? world.servers : List.of(newcomer)).forEach(server -> world.kill(server, false));
        scene.pass(10);
        world.servers.forEach(world::boot);

        scene.finish();
    }

    /** Only one of the three disks then holds anything, but the empty one shows that no entry did without it. */
    @Test
    void aGroupOfThreeOutlastsAWipedDiskBeforeItsNewReplicaHasLoggedAnything() {
        var scene = new Scene(Periods.on(2, 2), 2, 1);
        World world = scene.world;
        Server wiped = scene.followers().getFirst();
        world.doomedSenders = 1;
        Server newcomer = world.addServer();
        world.boot(newcomer);
        scene.await("the third voter", 10, () -> scene.voters().contains(newcomer));
        assertThat(newcomer.disk.replicas.values()).containsExactly(ReplicaState.BLANK);

        world.servers.forEach(server -> world.kill(server, false));
        wiped.disk = world.newDisk();
        world.servers.forEach(world::boot);

        scene.finish();
    }

    @Test
    void aFounderWhoseDiskGoesBackToWhenItVotedAloneFollowsTheLeaderThatItFinds() {
        var scene = new Scene(Periods.on(2, 400), 1, 1);
        World world = scene.world;
        Server founder = world.leader();
        ModelDisk backup = founder.disk.copy();
        world.boot(world.addServer());
        world.boot(world.addServer());
        scene.await("three voters", 30, () -> scene.voters().size() == 3);
        scene.pass(2);

        world.kill(founder, false);
        scene.pass(3);
        assertThat(world.leader()).isNotSameAs(founder);
        founder.disk = backup;
        world.boot(founder);

        scene.finish();
    }
}
