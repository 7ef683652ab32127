package idem.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Entry;
import idem.engine.run.RunCommand;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Times a program of the main job's shape on 6 servers and 18 workers, while machines come and go. The properties {@code idem.seed}
 * and {@code idem.syncMs} choose another run, and {@code idem.rows} is a pattern for the schedules to play.
 */
class RentedTimesTest {
    private static final int NODES = 24;
    private static final Fleet FLEET = new Fleet(6, 3);
    private static final int PERIODS = Integer.getInteger("idem.periods", 900);
    private static final long SEED = Long.getLong("idem.seed", 1);
    private static final long SYNC_MS = Long.getLong("idem.syncMs", 4);
    private static final String ROWS = System.getProperty("idem.rows", "WORKER_EVERY_2_S");
    private static final Subject JOB = Pipeline.on(NODES, PERIODS);

    private enum Schedule {
        CALM,
        WORKER_EVERY_2_S,
        ANY_EVERY_5_S,
        ZONE_AT_HALF_TIME,
        HALF_GIVEN_NOTICE,
        ONE_SLOW,
        GROWTH
    }

    private record Timing(double seconds, double longestWaitS, int recoveries, long commits) {}

    @Test
    void resultsKeepComing() {
        List<Schedule> rows = Stream.of(Schedule.values())
                .filter(row -> row == Schedule.CALM || row.name().matches(ROWS))
                .toList();
        List<Timing> timings = rows.parallelStream()
                .map(row -> ClusterSimulation.onOwnThread(() -> play(row)))
                .toList();

        for (int i = 0; i < rows.size(); i++) {
            System.out.printf(
                    Locale.ROOT,
                    "%-18s %.2f times %s%n",
                    rows.get(i),
                    timings.get(i).seconds / timings.getFirst().seconds,
                    timings.get(i));
        }
        assertThat(timings).allMatch(timing -> timing.longestWaitS < 10);
    }

    private static Timing play(Schedule row) {
        var scene = new Scene(JOB, conditions(row == Schedule.GROWTH ? FLEET.servers() : NODES), FLEET, SEED);
        World world = scene.world;
        List<Long> savedNs = new ArrayList<>(List.of(world.timeline.nowNs()));
        var commits = new AtomicLong();
        world.history.observe(entry -> {
            if (entry.change instanceof Entry.Advance(long _, RunCommand.Save _)) {
                savedNs.add(world.timeline.nowNs());
            } else if (entry.change instanceof Entry.Advance(long _, RunCommand.Commit _)) {
                commits.incrementAndGet();
            }
        });
        strike(row, scene);
        scene.await("the last result", 600, () -> hasSaved(scene, PERIODS));
        var timing = new Timing(
                StandardFaults.seconds(savedNs.getLast() - savedNs.getFirst()),
                StandardFaults.seconds(IntStream.range(1, savedNs.size())
                        .mapToLong(i -> savedNs.get(i) - savedNs.get(i - 1))
                        .max()
                        .orElseThrow()),
                world.history.run().orElseThrow().recoveries(),
                commits.get());
        scene.awaitEnd();
        return timing;
    }

    private static void strike(Schedule row, Scene scene) {
        World world = scene.world;
        switch (row) {
            case CALM -> {}
            case WORKER_EVERY_2_S ->
                every(2, scene, () -> world.replace(world.workers().getFirst()));
            case ANY_EVERY_5_S -> every(5, scene, () -> world.replace(world.dice.pick(world.servers)));
            case ZONE_AT_HALF_TIME -> {
                scene.await("half time", 600, () -> hasSaved(scene, PERIODS / 2));
                world.servers.stream()
                        .filter(server -> server.zone.equals(FLEET.zoneOf(0)))
                        .toList()
                        .forEach(world::destroy);
            }
            case HALF_GIVEN_NOTICE -> {
                scene.pass(10);
                for (Server worker : world.workers().subList(0, (NODES - FLEET.servers()) / 2)) {
                    var _ = world.giveNotice(worker, Duration.ofSeconds(30));
                    world.rent(true, worker.zone);
                }
            }
            case ONE_SLOW -> world.workers().getFirst().slowness *= 10;
            case GROWTH -> {
                scene.pass(10);
                IntStream.range(FLEET.servers(), NODES).forEach(node -> world.rent(true, FLEET.zoneOf(node)));
            }
        }
    }

    private static void every(int seconds, Scene scene, Runnable fault) {
        for (int left = 300 / seconds;
                left > 0 && scene.simulation.client.stopped().isEmpty();
                left--) {
            fault.run();
            scene.pass(seconds);
        }
        assertThat(scene.simulation.client.stopped())
                .as("the end, while the faults go on")
                .isPresent();
    }

    private static boolean hasSaved(Scene scene, int results) {
        return scene.simulation.client.results.size() >= results;
    }

    /** Cuts the program as finely as a submission to all the nodes would. */
    private static Conditions conditions(int nodes) {
        Conditions usual = Conditions.standard(nodes);
        return new Conditions(
                nodes,
                6 * NODES,
                usual.settings(),
                usual.clockStepNs(),
                0,
                usual.latencyNs(),
                SYNC_MS * Timeline.MS,
                0,
                0,
                0);
    }
}
