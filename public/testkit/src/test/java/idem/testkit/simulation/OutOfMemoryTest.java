package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.host.HostSettings;
import idem.engine.host.RunHost;
import idem.engine.run.ExecutionState;
import idem.engine.run.Owner;
import idem.engine.run.Phase;
import idem.engine.run.ShardRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A ring that no node has room for, and whose nodes fill up once neighbours have been brought together. */
class OutOfMemoryTest {
    private final Script script = new Script(
            Workload.sized(Ring.class, "stops=40", "tokens=1", "laps=1000", "table_words=60000", "filled=0"),
            new Conditions(
                    8, 40, new HostSettings(1, 8 << 20, Script.TUNING), MS / 500, MS / 50, 20 * MS, MS, SECOND, 0, 0));

    /** Shards that were dealt out are seldom on the same node as the next. */
    static boolean hasNeighboursTogether(ExecutionState execution) {
        return execution.committed() > 0
                && 2 * neighboursTogether(execution) > execution.shards().size();
    }

    private static long neighboursTogether(ExecutionState execution) {
        List<Integer> nodes =
                execution.shards().stream().map(shard -> shard.owner().node()).toList();
        return IntStream.range(1, nodes.size())
                .filter(shard -> nodes.get(shard).equals(nodes.get(shard - 1)))
                .count();
    }

    @BeforeEach
    void gather() {
        script.runUntil(() -> hasNeighboursTogether(execution()));
        runUntilCommitted();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itIsDealtOutAgainAndStaysSo(boolean underNewLeader) {
        if (underNewLeader) {
            // A restart would scatter the leader's shards.
            Leader old = Objects.requireNonNull(script.cluster.log.leader());
            old.node.pause();
            script.runUntil(() -> script.cluster.log.leader() != null && !old.equals(script.cluster.log.leader()));
            old.node.resume();
            runUntilCommitted();
            assertThat(hasNeighboursTogether(execution())).isTrue();
        }
        int filled = fillAndAwaitDeal();
        List<Owner> dealt = owners();
        assertThat(dealt).as("the node that was filled serves again").anyMatch(owner -> owner.node() == filled);
        assertThat(neighboursTogether(execution())).isLessThan(8);

        script.runUntilSaved(script.state().results().size() + 10);
        assertThat(owners()).isEqualTo(dealt);
        assertFinishes();
    }

    @Test
    void itSurvivesFillingEveryNodeThatItWasGatheredOn() {
        owners().stream().map(Owner::node).distinct().forEach(this::fill);
        assertFinishes();
    }

    @Test
    void itSurvivesFillingASecondNodeBeforeTheDealHasBeenCommitted() {
        int second = script.state().ownerOf(20);
        assertThat(fillAndAwaitDeal()).isNotEqualTo(second);
        RunHost host = script.cluster.nodes.get(second).host;
        long restored = host.counters().get("shards_restored");
        script.runUntil(() -> host.counters().get("shards_restored") > restored);
        fill(second);
        assertFinishes();
    }

    @Test
    void itFailsIfItFillsAnotherOnceItHasBeenDealtOut() {
        var _ = fillAndAwaitDeal();
        runUntilCommitted();
        fill(script.state().ownerOf(1));
        assertFails();
    }

    @Test
    void whatFitsNowhereFillsOnlyAFewNodes() {
        List<Integer> filled = new ArrayList<>();
        for (int second = 0; second < 30; second += 2) {
            script.cluster.timeline.after(second * SECOND, () -> {
                if (script.state().phase() == Phase.RUNNING) {
                    filled.add(script.state().ownerOf(0));
                    fill(filled.getLast());
                }
            });
        }
        assertFails();
        assertThat(filled).hasSizeBetween(2, 3);
    }

    /** Each deal is made while another node is suspected, and so differs from the last. */
    @Test
    void soDoesWhatHasEachFullNodeSuspectedBeforeItReports() {
        int filled = 0;
        for (; filled < 6 && script.state().phase() == Phase.RUNNING; filled++) {
            Node full = script.cluster.nodes.get(script.state().ownerOf(0));
            full.pause();
            script.runUntil(() -> script.state().ownerOf(0) != full.number);
            fill(full.number);
            full.resume();
            long untilNs = script.cluster.timeline.nowNs() + 2 * SECOND;
            while (script.cluster.timeline.nowNs() < untilNs) {
                script.cluster.timeline.step();
            }
        }
        assertFails();
        assertThat(filled).isBetween(2, 3);
    }

    @Test
    void itSurvivesFillingANodeAfterTheLeaderHasRestarted() {
        GatheringTest.restartLeader(script);
        runUntilCommitted();
        script.runUntil(() -> hasNeighboursTogether(execution()));
        runUntilCommitted();
        var _ = fillAndAwaitDeal();
        assertFinishes();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void itWaitsForNodesThatAreOnlyDown(int count) {
        List<Integer> filled =
                owners().stream().map(Owner::node).distinct().limit(count).toList();
        assertThat(filled).hasSize(count);
        filled.forEach(this::fill);
        runUntilCommitted();
        crashForAWhileAllBut(filled.stream().map(node -> script.cluster.nodes.get(node).machine), count + 1);
        assertFinishes();
    }

    @Test
    void itSurvivesFillingANodeWhileMostOthersAreDown() {
        fill(script.state().ownerOf(0));
        crashForAWhileAllBut(Stream.of(script.machineOf("stop-0")), 3);
        assertFinishes();
    }

    /** The leader stays too, and then as many others as make up {@code count}. */
    private void crashForAWhileAllBut(Stream<Machine> chosen, int count) {
        Machine leader = Objects.requireNonNull(script.cluster.log.leader()).node.machine;
        List<Machine> staying = Stream.concat(
                        Stream.concat(Stream.of(leader), chosen), script.cluster.machines.stream())
                .distinct()
                .limit(count)
                .toList();
        List<Machine> others = script.cluster.machines.stream()
                .filter(machine -> !staying.contains(machine))
                .toList();
        others.forEach(script.cluster::crash);
        script.cluster.timeline.after(10 * SECOND, () -> others.forEach(script.cluster::boot));
    }

    private int fillAndAwaitDeal() {
        Owner owner = owners().getFirst();
        fill(owner.node());
        script.runUntil(() -> !owners().getFirst().equals(owner));
        return owner.node();
    }

    private void fill(int node) {
        GatheringTest.fill(script, node);
    }

    private void assertFinishes() {
        GatheringTest.assertFinishes(script);
    }

    private void assertFails() {
        var _ = script.finish();
        assertThat(script.state().error()).isEqualTo("the heap is full");
    }

    /** The second commit shows that the hosts have heard of the first. */
    private void runUntilCommitted() {
        int epoch = execution().epoch();
        script.runUntil(() -> script.state().committedEpoch() > epoch + 1);
    }

    private List<Owner> owners() {
        return execution().shards().stream().map(ShardRecord::owner).toList();
    }

    private ExecutionState execution() {
        return script.state().execution();
    }
}
