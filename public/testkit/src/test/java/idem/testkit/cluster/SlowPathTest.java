package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.overlay.Grid;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class SlowPathTest {
    private final Scene scene = new Scene(Periods.on(2, 2), 36, 0, 1);

    @Test
    void oneSlowPeerDoesNotDelayTheDetourToAnother() {
        scene.finish();
        Server caller = scene.spares().getFirst();
        Grid grid = requireNonNull(caller.node).transport.grid();
        List<Server> far = scene.spares().stream()
                .filter(server -> !grid.areNeighbours(caller.address, server.address))
                .toList();
        scene.world.others(List.of(caller)).forEach(callee -> call(caller, callee));
        Server slow = far.getFirst();
        slow.delayNs = seconds(3.5);
        var _ = call(caller, slow);
        scene.pass(4);
        slow.delayNs = 0;
        Server callee = far.getLast();
        Server corner = scene.world.serverAt(grid.firstHop(caller.address, callee.address));
        scene.world.cut(List.of(caller), List.of(corner), seconds(60));

        double tookS = call(caller, callee);

        System.out.printf(Locale.ROOT, "the call took %.2f s%n", tookS);
        assertThat(tookS).isLessThan(3.5);
    }

    private double call(Server caller, Server callee) {
        return scene.await("the answer", 30, OldBugs.callUntilAnswered(caller, callee)::isDone);
    }
}
