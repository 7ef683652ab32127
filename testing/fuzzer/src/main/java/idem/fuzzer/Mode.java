package idem.fuzzer;

import idem.fuzzer.maze.Features;
import idem.testkit.cluster.ClusterSimulation;
import idem.testkit.simulation.HarshSchedules;
import idem.testkit.simulation.Simulation;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Verdict;
import java.io.IOException;
import java.util.Locale;
import java.util.function.BooleanSupplier;

/** What a maze runs on. A seed repeats a schedule exactly in all but the last two. */
enum Mode {
    /** The engine's simulator, as {@code idem simulate} runs it. */
    ENGINE,
    /** The same with many shards, small backlogs, paged graphs and many faults. */
    EXTREME,
    /** As {@link #EXTREME}, while single wires are slow by seconds and nodes are wrongly suspected. */
    SLOW,
    /** As {@link #SLOW}, and most packets of a few kinds are lost. */
    LOSSY,
    /** The engine's simulator, with the faults of rented machines besides. */
    RENTED,
    /** The simulator of whole nodes. */
    NODES,
    /** Real hosts on real threads, in this process. */
    THREADS,
    /** Node processes. */
    PROCESSES;

    /** Enough for a maze to be still running when a node process is struck. */
    private static final int ROUNDS_ON_PROCESSES = 600;

    /** Returns the maze to run for one that was asked for. On processes it is long and narrow, and does not stop early. */
    MazeSettings adapt(MazeSettings maze) {
        return this == PROCESSES && maze.rounds() == 0
                ? new MazeSettings(maze.seed(), maze.off(), ROUNDS_ON_PROCESSES)
                        .without(Features.WIDE)
                        .without(Features.TROUBLE)
                : maze;
    }

    /** @param givesUp says when to abandon a schedule of {@link #SLOW} or {@link #LOSSY}, some of which take minutes */
    Verdict run(MazeSettings maze, Subject subject, long schedule, BooleanSupplier givesUp)
            throws IOException, InterruptedException {
        return switch (this) {
            case ENGINE -> Simulation.run(subject, schedule);
            case EXTREME -> HarshSchedules.extreme(subject, schedule);
            case SLOW, LOSSY -> HarshSchedules.slow(subject, schedule, this == LOSSY, givesUp);
            case RENTED -> Simulation.runRented(subject, schedule);
            case NODES -> ClusterSimulation.run(subject, 0, schedule);
            case THREADS -> RealThreads.run(subject, schedule);
            case PROCESSES -> RealProcesses.run(maze.check(), subject, schedule);
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
