package idem.testkit.cluster;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeatsTest {
    /** Random schedules found this: the founder's log named the new seat, whose own log named nobody. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aGroupThatGrewToTwoOutlastsARestartBeforeItsNewSeatHasLoggedAnything(boolean ofBoth) {
        var scene = new Scene(Periods.on(2, 2), 1, 1);
        World world = scene.world;
        world.doomedSenders = 1;
        Server newcomer = world.addServer();
        world.boot(newcomer);
        scene.await("the new seat", 10, () -> !newcomer.disk.seats.isEmpty());
        scene.pass(0.5);

        (ofBoth ? world.servers : List.of(newcomer)).forEach(server -> world.kill(server, false));
        scene.pass(10);
        world.servers.forEach(world::boot);

        scene.finish();
    }
}
