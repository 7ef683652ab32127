package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.testkit.simulation.Conditions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A live server that can take no replica holds the group up no more than a dead one. */
class UnfitSpareTest {
    @Test
    void aDeadVoterIsDroppedAndTheSpareGetsItsReplicaOnceItCan() {
        var scene = new Scene(Periods.on(2, 100), 6, 1);
        scene.awaitEnd();
        Server spare = scene.spares().getFirst();
        Server dead = scene.followers().getLast();
        spare.disk.refusingReplicas = true;

        scene.world.kill(dead, false);

        scene.await("four voters", 120, () -> !scene.voters().contains(dead));
        spare.disk.refusingReplicas = false;
        scene.await("five voters", 10, () -> scene.voters().contains(spare));
    }

    @Test
    void aRestartedVoterVotesAgainThoughTheEmptiestZoneCannot() {
        var scene = new Scene(Periods.on(2, 100), Conditions.standard(5), new Fleet(5, 3), 1);
        scene.awaitEnd();
        Server alone = scene.world.servers.get(2);
        spoil(alone, scene);

        scene.restart(scene.followers().stream()
                .filter(voter -> voter != alone)
                .findFirst()
                .orElseThrow());

        assertThat(scene.voters()).hasSize(5);
    }

    @Test
    void theVotersComeToRestWithoutThatZoneAndSpreadAgainOnceItIsMended() {
        var scene = new Scene(Periods.on(2, 100), Conditions.standard(8), new Fleet(8, 3), 1);
        scene.awaitEnd();
        List<Server> zone = List.of(scene.world.servers.get(2), scene.world.servers.get(5));
        zone.forEach(server -> spoil(server, scene));
        List<Server> voters = scene.voters();
        assertThat(voters).hasSize(5).doesNotContainAnyElementsOf(zone);

        for (int second = 0; second < 30; second++) {
            scene.pass(1);
            assertThat(scene.voters()).isEqualTo(voters);
        }

        zone.getLast().disk.refusingReplicas = false;
        scene.await("a voter in each zone", 20, () -> scene.voters().contains(zone.getLast()));
    }

    private static void spoil(Server server, Scene scene) {
        scene.world.kill(server, true);
        server.disk.refusingReplicas = true;
        scene.world.boot(server);
        scene.pass(20);
    }
}
