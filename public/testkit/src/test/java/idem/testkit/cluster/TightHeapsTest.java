package idem.testkit.cluster;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.RunOptions;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.engine.run.Phase;
import idem.engine.run.RunState;
import idem.testkit.simulation.Conditions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A run has two shards on each of six nodes, and nodes come and go. Where a heap takes two it needs them all, and where it takes three it needs four. */
@Execution(ExecutionMode.CONCURRENT)
class TightHeapsTest {
    private static final int NODES = 6;
    private static final int PERIODS = 400;

    enum Absence {
        KILL,
        NOTICE,
        DRAIN
    }

    private Scene scene;
    private World world;

    @ParameterizedTest
    @EnumSource
    void aRunThatNeedsEveryNodeOutlastsTheAbsenceOfEachInTurn(Absence absence) {
        begin(Fleet.ALL_SERVERS, 2, 2, 1);

        for (Server server : List.copyOf(world.servers)) {
            takeAway(server, absence);
            scene.pass(8);
            bringBack(server, absence);
            scene.pass(4);
        }

        assertFinishes();
    }

    @Test
    void itSaysThatItWaitsForADrainedNodeAndFailsOnceThatIsRemoved() {
        begin(Fleet.ALL_SERVERS, 2, 2, 1);
        Server drained = scene.spares().getFirst();

        takeAway(drained, Absence.DRAIN);
        scene.await("the wait", 30, () -> blockedReason().contains(drained.address.toString()));
        assertThat(blockedReason()).contains("undo");

        scene.remove(drained);
        scene.await("the failure", 10, () -> run(1).phase() == Phase.FAILED);
        assertThat(run(1).error()).isEqualTo("the heap is full");
    }

    @Test
    void aRunThatIsWaitingHoldsNoFurtherDrainUp() {
        begin(Fleet.ALL_SERVERS, 2, 2, 1);
        List<Server> drained = List.copyOf(world.servers.subList(0, 3));

        for (Server server : drained) {
            takeAway(server, Absence.DRAIN);
            scene.pass(5);
        }

        drained.forEach(server -> bringBack(server, Absence.DRAIN));
        assertFinishes();
    }

    @Test
    void oneThatOnlyFindsNoShelterGoesOnOnceTheDeadNodeIsRemoved() {
        begin(Fleet.ALL_SERVERS, 3, 2, 1);
        Server dead = scene.spares().getFirst();

        world.kill(dead, false);
        scene.await("the wait", 30, () -> blockedReason().contains("waits for the others"));
        scene.remove(dead);
        world.servers.remove(dead);

        assertFinishes();
    }

    @Test
    void orOnceTheDeadWorkerIsForgotten() {
        begin(new Fleet(3, 0), 3, 2, 1);

        world.destroy(world.workers().getFirst());

        assertFinishes();
    }

    @Test
    void andADrainDoesNotStopItAtAll() {
        begin(Fleet.ALL_SERVERS, 3, 2, 1);

        takeAway(scene.spares().getFirst(), Absence.DRAIN);

        assertFinishes();
    }

    @Test
    void aRunThatARivalHasCrowdedOutDoesNotWaitForADeadNode() {
        begin(Fleet.ALL_SERVERS, Integer.MAX_VALUE, Integer.MAX_VALUE, 1);
        world.destroy(scene.spares().getFirst());
        scene.simulation.client.submit("rival", "", RunOptions.NONE, _ -> {});
        scene.await("the rival", 60, () -> run(1).recoveries() > 0 && isShared());
        scene.pass(2);

        for (int filling = 0; filling < 2; filling++) {
            world.servers.forEach(server -> requireNonNull(server.node).runOutOfMemory(1));
            scene.pass(1);
        }

        scene.await("the end", 600, () -> run(1).phase() == Phase.FINISHED);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void noStormOfAbsencesAndRivalsFailsARunThatFits(long seed) {
        begin(Fleet.ALL_SERVERS, 2 + (int) (seed % 2), 2, seed);

        for (int round = 0; round < 6; round++) {
            if (round == 1) {
                scene.simulation.client.submit("rival " + round, "", RunOptions.NONE, _ -> {});
            }
            List<Server> servers = world.dice.shuffled(world.servers).subList(0, world.dice.between(1, 2));
            Absence absence = world.dice.pick(List.of(Absence.values()));
            servers.forEach(server -> takeAway(server, absence));
            scene.pass(world.dice.between(0, 10));
            servers.forEach(server -> bringBack(server, absence));
            scene.pass(world.dice.between(1, 6));
        }

        scene.await(
                "the end of every run",
                900,
                () -> world.history.ledger().running().isEmpty());
        assertThat(world.history.ledger().runs())
                .allSatisfy(
                        run -> assertThat(run.state().phase()).as(run.error()).isEqualTo(Phase.FINISHED));
    }

    private void begin(Fleet fleet, int shardsPerHeap, int shardsPerShelter, long seed) {
        scene = new Scene(Periods.on(NODES, PERIODS), Conditions.standard(NODES), fleet, seed);
        world = scene.world;
        world.shardsPerHeap = shardsPerHeap;
        world.shardsPerShelter = shardsPerShelter;
        scene.await("a commit", 60, () -> run(1).committedEpoch() > 0);
    }

    private void takeAway(Server server, Absence absence) {
        switch (absence) {
            case KILL -> world.kill(server, true);
            case NOTICE -> {
                var left = requireNonNull(server.node).member.membership().leave(Duration.ofSeconds(20));
                scene.await("its leaving", 30, left::isDone);
                world.kill(server, true);
            }
            case DRAIN -> {
                drain(server, true);
                var drained = scene.simulation.client.ask(new Request.Drained(server.address), Reply.Done.class);
                scene.await("the end of the drain", 60, drained::isDone);
            }
        }
    }

    private void bringBack(Server server, Absence absence) {
        if (absence == Absence.DRAIN) {
            drain(server, false);
        } else {
            world.boot(server);
        }
    }

    private void drain(Server server, boolean draining) {
        var done = scene.simulation.client.ask(new Request.Drain(server.address, draining), Reply.Done.class);
        scene.await("the leader's answer", 60, done::isDone);
    }

    private void assertFinishes() {
        assertThat(run(1).phase()).as("before its end; %s", run(1).error()).isEqualTo(Phase.RUNNING);
        scene.awaitEnd();
        assertThat(run(1).phase()).as(run(1).error()).isEqualTo(Phase.FINISHED);
    }

    private boolean isShared() {
        return world.history.ledger().run(1).orElseThrow().ticket().shared();
    }

    private String blockedReason() {
        return scene.simulation.client.cluster().stream()
                .flatMap(cluster -> cluster.runs().stream())
                .map(run -> run.blockedReason())
                .findFirst()
                .orElse("");
    }

    private RunState run(long id) {
        return world.history.ledger().run(id).orElseThrow().state();
    }
}
