package idem.testkit.cluster;

import idem.cluster.transport.ClusterConfig;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Pace;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Timeline;
import idem.testkit.simulation.Verdict;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One run on a new simulated cluster of one-core machines, timed as its client sees it. Times are virtual.
 *
 * @param speeds each machine's at the submission, where the fastest kind of machine has 1
 */
public record TimedRun(Verdict verdict, Pace pace, List<Double> speeds) {
    /** From when all nodes have joined until the submission. */
    static final long WAIT_NS = 50 * Timeline.SECOND;

    private static final int SLOWEST_NAMED = 12;

    /** What a run is timed under. */
    public enum Trouble {
        STANDARD_FAULTS,
        SICK_MACHINES
    }

    /** A seed stands for the same machines whatever the troubles, so that runs can be compared. */
    public static TimedRun of(Subject subject, int nodes, long seed, Set<Trouble> troubles) {
        return of(subject, Conditions.standard(nodes), seed, troubles);
    }

    static TimedRun of(Subject subject, Conditions conditions, long seed, Set<Trouble> troubles) {
        return ClusterSimulation.onOwnThread(() -> {
            var simulation = new ClusterSimulation(subject, conditions, ClusterConfig.USUAL_DIRECT_UP_TO, seed);
            World world = simulation.world;
            if (troubles.contains(Trouble.SICK_MACHINES)) {
                simulation.sicken();
            }
            var faults = new StandardFaults(simulation);
            List<Double> speeds = world.servers.stream()
                    .map(server -> 1 / server.slownessNow())
                    .toList();
            if (simulation.startAfter(WAIT_NS) && troubles.contains(Trouble.STANDARD_FAULTS)) {
                faults.strikeFromFirstResult();
            }
            return new TimedRun(simulation.finish(() -> true), simulation.client.pace(), speeds);
        });
    }

    /** Gives the median speed and the greatest, and names the slowest machines. */
    public String describeMachines() {
        List<Integer> slowestFirst = IntStream.range(0, speeds.size())
                .boxed()
                .sorted(Comparator.comparing(speeds::get))
                .toList();
        return String.format(
                Locale.ROOT,
                "the machines' speeds: most %.2f, median %.2f; the slowest: %s",
                speeds.get(slowestFirst.getLast()),
                speeds.get(slowestFirst.get(speeds.size() / 2)),
                slowestFirst.stream()
                        .limit(SLOWEST_NAMED)
                        .map(machine -> String.format(Locale.ROOT, "host%d %.3f", machine, speeds.get(machine)))
                        .collect(Collectors.joining(", ")));
    }
}
