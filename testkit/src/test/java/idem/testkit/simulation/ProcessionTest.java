package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.host.HostSettings;
import idem.engine.run.Course;
import idem.engine.run.Phase;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ring that is too large to huddle, and whose nodes fill up once it has been lined up. */
class ProcessionTest {
    private final Script script = new Script(
            Workload.sized(Ring.class, "stops=40", "tokens=1", "laps=100", "table_words=60000", "filled=0"),
            new Conditions(
                    8, 40, new HostSettings(1, 1 << 30, Script.TUNING), MS / 500, MS / 50, 20 * MS, MS, SECOND, 0, 0));

    /** Shards that were dealt out are seldom on the same node as the next. */
    static boolean isLinedUp(Course course) {
        return HuddleTest.owners(course) > 1
                && 2 * neighboursTogether(course) > course.shards().size();
    }

    private static long neighboursTogether(Course course) {
        List<Integer> nodes =
                course.shards().stream().map(shard -> shard.owner().node()).toList();
        return IntStream.range(1, nodes.size())
                .filter(shard -> nodes.get(shard).equals(nodes.get(shard - 1)))
                .count();
    }

    @BeforeEach
    void lineUp() {
        script.runUntil(() -> isLinedUp(course()));
        runUntilCommitted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itIsDealtOutAgainWithoutANodeThatItHasFilled(boolean underNewLeader) {
        if (underNewLeader) {
            HuddleTest.restartLeader(script);
            runUntilCommitted();
            assertThat(isLinedUp(course())).isTrue();
        }
        fillAndAwaitDeal();

        assertThat(neighboursTogether(course())).isZero();
        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
    }

    @Test
    void itFailsIfItFillsAnotherOnceItHasBeenDealtOut() {
        fillAndAwaitDeal();
        runUntilCommitted();

        var _ = fillNodeOfFirstShard();
        var _ = script.finish();

        assertThat(script.state().error()).isEqualTo("the heap is full");
    }

    @Test
    void itFailsIfItFillsThemAllAtOnce() {
        script.cluster.nodes.forEach(node -> node.host.outOfMemory("the heap is full"));
        var _ = script.finish();

        assertThat(script.state().error()).isEqualTo("the heap is full");
    }

    @Test
    void whatFitsNowhereFillsOnlyAFewNodes() {
        for (int i = 0; i < 3; i++) {
            fillAndAwaitDeal();
        }
        var _ = fillNodeOfFirstShard();
        var _ = script.finish();

        assertThat(script.state().error()).isEqualTo("the heap is full");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void itWaitsForNodesThatAreOnlyDown(int filled) {
        Machine leader = Objects.requireNonNull(script.cluster.log.leader()).node.machine;
        List<Machine> staying = Stream.concat(Stream.of(leader), script.cluster.machines.stream())
                .distinct()
                .limit(3)
                .toList();
        staying.stream()
                .limit(filled)
                .forEach(machine -> Objects.requireNonNull(machine.node).host.outOfMemory("the heap is full"));
        runUntilCommitted();

        List<Machine> others = script.cluster.machines.stream()
                .filter(machine -> !staying.contains(machine))
                .toList();
        others.forEach(script.cluster::crash);
        script.cluster.timeline.after(10 * SECOND, () -> others.forEach(script.cluster::boot));

        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
    }

    private void fillAndAwaitDeal() {
        int filled = fillNodeOfFirstShard();
        script.runUntil(() -> script.state().ownerOf(0) != filled);
    }

    private int fillNodeOfFirstShard() {
        int node = script.state().ownerOf(0);
        script.cluster.nodes.get(node).host.outOfMemory("the heap is full");
        return node;
    }

    /** The second commit shows that the hosts have heard of the first. */
    private void runUntilCommitted() {
        int epoch = course().epoch();
        script.runUntil(() -> script.state().committedEpoch() > epoch + 1);
    }

    private Course course() {
        return script.state().course();
    }
}
