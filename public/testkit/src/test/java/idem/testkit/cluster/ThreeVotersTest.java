package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.consensus.CachedHardState;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One of three voters is away for long, a second dies, and the first returns. The simulator fails any second history. */
@Execution(ExecutionMode.CONCURRENT)
class ThreeVotersTest {
    private final Scene scene = new Scene(Periods.on(2, 2), 3, 1);
    private final World world = scene.world;

    ThreeVotersTest() {
        scene.finish();
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "false, false"})
    void theFirstStandsInForTheSecond(boolean firstLed, boolean secondLed) {
        Server first = firstLed ? world.leader() : scene.followers().getFirst();
        world.kill(first, true);
        scene.pass(80);
        assertThat(scene.voters()).hasSize(3);
        world.kill(secondLed ? world.leader() : otherFollower(first), false);

        world.boot(first);

        scene.await("a commit", 15, commit()::isDone);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soDoesOneThatWasPausedOrCutOff(boolean paused) {
        Server first = scene.followers().getFirst();
        if (paused) {
            world.pause(first, seconds(90));
        } else {
            world.partition(List.of(first), seconds(90));
        }
        scene.pass(80);

        world.kill(otherFollower(first), false);
        scene.pass(10);

        scene.await("a commit", 15, commit()::isDone);
    }

    /** The third may have been recovered meanwhile, by an operator who took the one that is cut off for destroyed. */
    @Test
    void itDoesNotOnceTheSecondHasBeenOutOfReachForAsLongAsARecoveryTakes() {
        Server running = world.leader();
        Server stopped = scene.followers().getFirst();
        Server beyond = scene.followers().getLast();
        world.kill(stopped, true);
        world.cut(List.of(beyond), List.of(running, stopped), seconds(100));
        world.cut(List.of(running, stopped), List.of(beyond), seconds(100));
        scene.pass(CachedHardState.LENGTH.toSeconds() + 1);

        world.boot(stopped);

        CompletableFuture<?> committed = commit();
        scene.pass(60);
        assertThat(committed).isNotDone();
        scene.await("a commit", 60, committed::isDone);
    }

    /** The leader runs on, but has had no majority for just that long. */
    @Test
    void norOnceBothFollowersHaveStayedDownForTheirLeases() {
        List<Server> followers = scene.followers();
        followers.forEach(voter -> world.kill(voter, true));
        scene.pass(CachedHardState.LENGTH.toSeconds());

        world.boot(followers.getFirst());

        CompletableFuture<?> committed = commit();
        scene.pass(30);
        assertThat(committed).isNotDone();
        world.boot(followers.getLast());
        scene.await("a commit", 60, committed::isDone);
    }

    /** The voter that kept running lacks an entry, which the first has forgotten. Its machine may or may not have stayed up. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOldDiskDoesNotStandInForTheOnlyOtherHolderOfAnEntry(boolean powerStaysOn) {
        Server second = world.leader();
        Server first = scene.followers().getFirst();
        scene.pass(5);
        Server backup = backUp(first);
        world.partition(List.of(otherFollower(first)), seconds(10));
        // Nobody is told of this entry, so no note of progress shows it.
        var unnoted = scene.simulation.client.ask(new Request.Unanswered(List.of()), Reply.Done.class);
        scene.await("the entry", 8, unnoted::isDone);
        world.kill(second, false);
        world.kill(first, powerStaysOn);
        first.disk = backup.disk;
        first.progress = backup.progress;
        scene.pass(30);

        world.boot(first);

        CompletableFuture<?> committed = commit();
        scene.pass(60);
        assertThat(committed).isNotDone();
        world.boot(second);
        scene.await("a commit", 30, committed::isDone);
    }

    private Server backUp(Server server) {
        Server backup = world.addServer();
        world.servers.remove(backup);
        backup.disk = server.disk.copy();
        backup.progress = server.progress;
        return backup;
    }

    private Server otherFollower(Server one) {
        return world.others(List.of(one, world.leader())).getFirst();
    }

    private CompletableFuture<?> commit() {
        return scene.simulation.client.ask(new Request.SkipRuns(0), Reply.Done.class);
    }
}
