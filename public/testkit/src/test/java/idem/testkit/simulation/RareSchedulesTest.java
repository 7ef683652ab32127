package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.checkpoint.Layer;
import idem.engine.host.HostSettings;
import idem.engine.run.ExecutionState;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Random schedules of faults, under conditions that those of {@link SchedulesTest} never meet. It takes the same
 * properties {@code idem.schedules} and {@code idem.skip}.
 */
class RareSchedulesTest {
    private static final int SCHEDULES = Integer.getInteger("idem.schedules", 12);
    private static final int SKIPPED = Integer.getInteger("idem.skip", 0);

    @Test
    void aRunThatGathersKeepsEveryPromise() {
        strikeGatheredRings(RareSchedulesTest::large);
    }

    @Test
    void aRunThatStaysGatheredForLongKeepsEveryPromise() {
        assertThat(countMoves(
                        smallRing(12_000), RareSchedulesTest::large, RareSchedulesTest::isOnOneNode, SCHEDULES / 2 + 1))
                .as("times that shards left the one node")
                .isGreaterThan(SCHEDULES / 2);
    }

    @Test
    void aRunThatGathersOnASmallClusterKeepsEveryPromise() {
        strikeGatheredRings(RareSchedulesTest::middling);
    }

    @Test
    void soDoesOneWhoseGatheredShardsTakeShortcuts() {
        Function<Dice, Conditions> conditions = dice -> middling(dice).with(Script.WITH_SHORTCUTS);
        assertThat(countMoves(smallRing(18_000), conditions, RareSchedulesTest::isOnOneNode, SCHEDULES / 4 + 1))
                .as("times that shards left the one node")
                .isGreaterThan(SCHEDULES / 4);
    }

    @Test
    void aLargeRingWhoseNeighboursAreBroughtTogetherKeepsEveryPromise() {
        Subject ring = Workload.sized(Ring.class, "stops=40", "tokens=1", "laps=60", "table_words=60000", "filled=0")
                .subject();
        assertThat(countMoves(ring, RareSchedulesTest::middling, OutOfMemoryTest::hasNeighboursTogether))
                .as("times that such shards moved")
                .isGreaterThan(SCHEDULES / 2);
    }

    @Test
    void aRunWhoseBatchesAreStoredApartFromItsImagesKeepsEveryPromise() {
        Subject ring = Workload.sized(Ring.class, "stops=3", "tokens=8", "laps=150", "table_words=140000", "filled=1")
                .subject();
        assertThat(countMoves(ring, RareSchedulesTest::small, RareSchedulesTest::hasBatchesApart))
                .as("times that shards moved with such a checkpoint")
                .isGreaterThan(SCHEDULES / 2);
    }

    /** Whether a random fault finds a run on one node is chance. So in some more schedules that node is restarted too. */
    private static void strikeGatheredRings(Function<Dice, Conditions> conditions) {
        long moves = IntStream.of(1500, 6000, 18_000)
                .mapToLong(laps -> countMoves(smallRing(laps), conditions, RareSchedulesTest::isOnOneNode))
                .sum();
        Subject ring = smallRing(6000);
        for (long seed = SKIPPED; seed <= SKIPPED + SCHEDULES; seed++) {
            var simulation = new Simulation(ring, conditions.apply(new Dice(seed)), seed);
            Cluster cluster = simulation.cluster;
            assertThat(simulation.runUntil(() -> isOnOneNode(cluster.log.state().execution())))
                    .as("seed " + seed + " gathers")
                    .isTrue();
            Node only = cluster.nodes.get(cluster.log.state().ownerOf(0));
            if (!only.isDead()) {
                cluster.crash(only.machine);
                cluster.boot(only.machine);
            }
            long aimed = countMoves(simulation, seed, RareSchedulesTest::isOnOneNode);
            assertThat(aimed).as("moves with seed " + seed).isPositive();
            moves += aimed;
        }
        assertThat(moves).as("times that shards left the one node").isGreaterThan(SCHEDULES);
    }

    private static Subject smallRing(int laps) {
        return Workload.sized(Ring.class, "stops=40", "tokens=2", "laps=" + laps, "table_words=8", "filled=0")
                .subject();
    }

    private static Conditions large(Dice dice) {
        return conditions(dice, dice.between(17, 24), 20, 10 * SECOND);
    }

    private static Conditions middling(Dice dice) {
        return conditions(dice, dice.between(7, 12), 40, 10 * SECOND);
    }

    private static Conditions small(Dice dice) {
        return conditions(dice, dice.between(3, 5), 3, 4 * SECOND);
    }

    private static Conditions conditions(Dice dice, int machines, int shards, long faultGapNs) {
        return new Conditions(
                machines,
                shards,
                new HostSettings(1, dice.scale(1 << 18, 1 << 30), Script.TUNING),
                MS / 500,
                MS / 50,
                dice.scale(20 * MS, 100 * MS),
                dice.scale(MS, 50 * MS),
                dice.scale(300 * MS, SECOND),
                dice.between(4, 20),
                faultGapNs);
    }

    private static boolean isOnOneNode(ExecutionState execution) {
        return execution.committed() > 0 && GatheringTest.owners(execution) == 1;
    }

    /** Survivors are large, and come before the image of their epoch. Only batches come after it. */
    private static boolean hasBatchesApart(ExecutionState execution) {
        return execution.shards().stream().anyMatch(shard -> {
            List<Layer> layers = shard.checkpoint().reversed();
            return layers.size() > 1
                    && layers.get(0).epoch() == layers.get(1).epoch()
                    && layers.get(0).lengthBytes() < 1 << 12
                    && layers.get(1).lengthBytes() > 1 << 20;
        });
    }

    /** Runs the schedules, demands that each passes, and counts how often shards moved out of a {@code rare} state. */
    private static long countMoves(
            Subject subject, Function<Dice, Conditions> conditions, Predicate<ExecutionState> rare) {
        return countMoves(subject, conditions, rare, 0);
    }

    /** Whether a fault finds that state is chance, so it goes on to further seeds until it has seen {@code enough}. */
    private static long countMoves(
            Subject subject, Function<Dice, Conditions> conditions, Predicate<ExecutionState> rare, int enough) {
        long moves = 0;
        for (long seed = SKIPPED; seed < SKIPPED + (moves < enough ? 3 * SCHEDULES : SCHEDULES); seed++) {
            moves += countMoves(new Simulation(subject, conditions.apply(new Dice(seed)), seed), seed, rare);
        }
        return moves;
    }

    private static long countMoves(Simulation simulation, long seed, Predicate<ExecutionState> rare) {
        long moves = 0;
        ControlLog log = simulation.cluster.log;
        for (boolean running = true; running; ) {
            ExecutionState before = log.state().execution();
            running = simulation.runUntil(() -> log.state().execution().epoch() != before.epoch());
            boolean moved = running && log.state().execution().committed() == before.committed();
            moves += moved && rare.test(before) ? 1 : 0;
        }
        assertThat(simulation.finish().violations()).as("seed " + seed).isEmpty();
        return moves;
    }
}
