package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.consensus.Replica;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who stands for election when the leader has failed. */
class SuccessionTest {
    private static final int NODES = 8;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void votersThatAreSlowToHearEachOtherDoNotSplitTheVote(long seed) {
        var scene = new Scene(Periods.on(1, 2_000), NODES, seed);
        scene.followers().forEach(voter -> voter.delayNs = Scene.seconds(0.25));
        scene.pass(10);
        long term = scene.term();

        scene.world.kill(scene.world.leader(), true);

        scene.await("a leader", 10, () -> scene.term() > term);
        assertThat(scene.term()).isEqualTo(term + 1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noReplicaStartsAgainForTheDelaysOfALeaderThatHasDied(long seed) {
        var scene = new Scene(Periods.on(1, 2_000), NODES, seed);
        Server leader = scene.world.leader();
        List<Server> followers = scene.followers();
        for (int step = 1; step <= 8; step++) {
            leader.delayNs = Scene.seconds(0.1 * step);
            scene.pass(1);
        }
        scene.pass(3);
        assertThat(scene.world.leader()).isSameAs(leader);
        long term = scene.term();
        List<Replica> replicas = replicasOf(followers);

        scene.world.kill(leader, true);

        scene.await("a leader", 3, () -> scene.term() > term);
        assertThat(replicasOf(followers)).isEqualTo(replicas);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void aVoterThatIsSilentOrBehindHoldsNobodyUp(int place) {
        var scene = new Scene(Periods.on(1, 2_000), NODES, place);
        World world = scene.world;
        List<Server> followers = scene.followers();
        long term = scene.term();
        world.cut(List.of(world.leader()), List.of(followers.get(place)), Scene.seconds(10));
        long entries = world.history.end().index();
        scene.await("an entry", 5, () -> world.history.end().index() > entries);
        scene.pass(0.02);

        world.pause(followers.get((place + 1) % followers.size()), Scene.seconds(10));
        world.kill(world.leader(), true);

        // Raft's own timeout is at least 0.8 s.
        scene.await("a leader", 0.7, () -> scene.term() > term);
        assertThat(scene.term()).isEqualTo(term + 1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void votersWithLongTimeoutsDoNotWaitForThoseOnceTheLeaderHasSteppedDown(long seed) {
        var scene = new Scene(Periods.on(2, 2), 3, seed);
        scene.finish();
        for (int stall = 0; stall < 4; stall++) {
            scene.voters().forEach(voter -> scene.world.pause(voter, Scene.seconds(4.5)));
            scene.pass(6.5);
        }
        List<Server> voters = scene.voters();
        long term = scene.term();

        var _ = replicasOf(List.of(scene.world.leader())).getFirst().handOver(null);
        // Replicas that wake without a leader start again, with timeouts that suit such stalls.
        voters.forEach(voter -> scene.world.pause(voter, Scene.seconds(6)));
        scene.pass(6);

        scene.await("a leader", 3, () -> scene.term() > term);
    }

    private static List<Replica> replicasOf(List<Server> voters) {
        return voters.stream()
                .flatMap(voter ->
                        Objects.requireNonNull(voter.node).member.replicas().loaded())
                .toList();
    }
}
