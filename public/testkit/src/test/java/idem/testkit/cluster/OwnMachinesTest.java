package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.RunOptions;
import idem.cluster.ledger.RunRecord;
import idem.engine.run.Phase;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two runs on a simulated cluster that has enough nodes for each to have its own. */
class OwnMachinesTest {
    private static final int NODES = 10;

    private final Scene scene = new Scene(Periods.on(NODES, 400), NODES, 1);
    private final World world = scene.world;

    @Test
    void theFirstMakesRoomFromItsCheckpointAndNodesHostOnlyTheirOwnRunThroughAnElection() {
        scene.await("a checkpoint", 60, () -> run(1).state().committedEpoch() > 0);
        runApart();
        assertThat(run(1).ticket().suspensions()).isOne();
        assertThat(run(1).state().execution().shards())
                .allMatch(shard -> !shard.checkpoint().isEmpty());
        assertThat(world.servers).noneMatch(server -> server.node.hosts(1) && server.node.hosts(2));
        List<Long> tags = List.of(run(1).tag(), run(2).tag());

        long term = scene.term();
        Server leader = world.leader();
        world.kill(leader, true);
        world.boot(leader);
        scene.await("an election", 30, () -> scene.term() > term);
        scene.pass(5);

        assertThat(List.of(run(1).tag(), run(2).tag())).isEqualTo(tags);
        assertThat(areApart()).isTrue();
        finishBoth();
    }

    @Test
    void aRunThatLosesAllItsNodesGetsSomeOfTheOthers() {
        runApart();
        List<Server> voters = scene.voters();
        long victim = voters.stream().filter(server -> server.node.hosts(1)).count() <= voters.size() / 2 ? 1 : 2;
        List<Server> lost = world.servers.stream()
                .filter(server -> server.node.hosts(victim))
                .toList();
        Set<Integer> before = ownersOf(victim);
        lost.forEach(server -> world.kill(server, true));

        scene.await("its new owners", 10, () -> Collections.disjoint(before, ownersOf(victim)));
        scene.pass(1);

        assertThat(world.others(lost)).allMatch(server -> server.node.hosts(1) && server.node.hosts(2));
        lost.forEach(world::boot);
        finishBoth();
    }

    private void runApart() {
        scene.simulation.client.submit("second", "", RunOptions.NONE, _ -> {});
        scene.await("its submission", 10, () -> world.history.ledger().lastRun() == 2);
        scene.await("nodes of their own", 20, this::areApart);
        scene.pass(1);
    }

    private boolean areApart() {
        Set<Integer> first = ownersOf(1);
        Set<Integer> second = ownersOf(2);
        return first.size() > 1 && second.size() > 1 && Collections.disjoint(first, second);
    }

    private void finishBoth() {
        scene.await("both ends", 600, () -> world.history.ledger().running().isEmpty());
        scene.finish();
        assertThat(world.history.ledger().runs()).allMatch(run -> run.state().phase() == Phase.FINISHED);
    }

    private Set<Integer> ownersOf(long id) {
        return IntStream.of(run(id).state().execution().nodes()).boxed().collect(Collectors.toSet());
    }

    private RunRecord run(long id) {
        return world.history.ledger().run(id).orElseThrow();
    }
}
