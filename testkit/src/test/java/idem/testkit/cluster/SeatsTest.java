package idem.testkit.cluster;

import org.junit.jupiter.api.Test;

class SeatsTest {
    /** Random schedules found this: the founder's log named the new seat, whose own log named nobody. */
    @Test
    void aGroupThatGrewToTwoOutlastsAPowerCutBeforeItsNewSeatHasLoggedAnything() {
        var scene = new Scene(Periods.on(2, 2), 1, 1);
        World world = scene.world;
        world.doomedSenders = 1;
        Server newcomer = world.addServer();
        world.boot(newcomer);
        scene.await("the new seat", 10, () -> !newcomer.disk.seats.isEmpty());
        scene.pass(0.5);

        world.servers.forEach(server -> world.kill(server, false));
        world.servers.forEach(world::boot);

        scene.finish();
    }
}
