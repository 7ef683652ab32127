package idem.cluster.disks;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * Fails each call that a node makes to its disk in turn, damages each kind of file in turn, and then fetches every saved
 * result. It tries a sample, which {@code -Didem.seed} chooses, unless
 * {@code -Didem.sweep} gives a pattern for the trials' names: {@code .} is all of them. That covers every call, but is off
 * since it takes about half an hour. Turn it on after a change to what a node writes. See journal/disks-that-fail.md.
 * With {@code -Didem.packs=true}, each run's results are in a pack.
 */
@EnabledOnOs(OS.LINUX)
public class SweepTest {
    private static final int SAMPLE = 8;
    private static final int SAMPLE_OF_READS = 2;
    private static final int MOST_MINUTES = 4;

    /** A step that depends on a race may not come in every trial. One that came and did harm is never tried again. */
    private static final int MOST_TRIES_TO_REACH = 3;

    /** Of calls that only repeat each other, such as the thousand that pad the log, this many are failed. */
    private static final int REPEATS = 2;

    /** A file takes two or three calls to read, and some are read by several parts of a node. */
    private static final int READS_OF_A_FILE = 12;

    /** The body says whether it came to inflict its fault. */
    private record Trial(String kind, String where, Callable<Boolean> body) {
        String name() {
            return kind + " " + where;
        }

        boolean failsARead() {
            return where.contains(" " + Call.Kind.READ + " ");
        }
    }

    private enum Outcome {
        SURVIVED,
        NOT_REACHED,
        FAILED
    }

    @Test
    @Timeout(value = 3, unit = TimeUnit.HOURS)
    void everySavedResultOutlastsAnyOneFault(@TempDir Path folder) throws Exception {
        System.out.print(Shim.run(
                folder,
                SweepTest.class,
                System.getProperty("idem.sweep", ""),
                System.getProperty("idem.seed", "1"),
                System.getProperty("idem.packs", "false")));
    }

    public static void main(String[] arguments) throws Exception {
        if (Boolean.parseBoolean(arguments[2])) {
            Squares.resultsPerRun = 100;
        }
        List<Trial> trials = choose(allTrials(), arguments[0], Long.parseLong(arguments[1]));
        System.out.println(trials.size() + " trials");
        Map<String, Map<Outcome, Integer>> counts = new TreeMap<>();
        // A trial mostly waits for timeouts.
        int atOnce = Math.min(2 * Runtime.getRuntime().availableProcessors(), 24);
        try (ExecutorService threads = Executors.newFixedThreadPool(atOnce)) {
            trials.forEach(trial -> threads.execute(() -> {
                Outcome outcome = run(trial);
                synchronized (counts) {
                    counts.computeIfAbsent(trial.kind(), _ -> new TreeMap<>()).merge(outcome, 1, Integer::sum);
                }
            }));
        }
        counts.forEach((kind, outcomes) -> System.out.println(kind + ": " + outcomes));
        assertThat(counts.values())
                .noneMatch(outcomes -> outcomes.containsKey(Outcome.FAILED))
                .anyMatch(outcomes -> outcomes.containsKey(Outcome.SURVIVED));
    }

    private static List<Trial> allTrials() throws Exception {
        List<Trial> trials = new ArrayList<>();
        List<Step> steps = new ArrayList<>(FaultTrial.steps(3, Stage.RESTART));
        // A lone node has no other to make up for its mistakes.
        steps.addAll(FaultTrial.steps(1, Stage.CHANGE_OF_VOTERS));
        for (Step step : steps) {
            for (FaultTrial.Fault fault : FaultTrial.Fault.values()) {
                if (!isRepeat(step) && fault.appliesTo(step)) {
                    trials.add(new Trial(fault.name(), step.toString(), () -> FaultTrial.run(step, fault)));
                }
            }
        }
        for (String file : DamageTrial.kindsOfFile()) {
            for (DamageTrial.Damage damage : DamageTrial.Damage.values()) {
                for (DamageTrial.Extent extent : DamageTrial.Extent.values()) {
                    trials.add(
                            new Trial(damage.name(), extent + " " + file, () -> DamageTrial.run(file, damage, extent)));
                }
            }
        }
        return trials;
    }

    private static boolean isRepeat(Step step) {
        if (step.kind() == Call.Kind.READ) {
            return step.nth() > READS_OF_A_FILE;
        }
        boolean pads = step.stage() == Stage.SNAPSHOT && step.file().contains("log_");
        return step.stage() == Stage.RESTART
                || (step.nth() > REPEATS && (pads || step.file().matches(".*/(reserve|probe)")));
    }

    private static List<Trial> choose(List<Trial> trials, String pattern, long seed) {
        // The list of steps depends on races, so a trial's place in the order follows from its name alone.
        trials.sort(Comparator.comparingLong(
                trial -> new SplittableRandom(31 * seed + trial.name().hashCode()).nextLong()));
        return pattern.isEmpty()
                ? Stream.concat(
                                trials.stream()
                                        .filter(trial -> !trial.failsARead())
                                        .limit(SAMPLE),
                                trials.stream().filter(Trial::failsARead).limit(SAMPLE_OF_READS))
                        .toList()
                : trials.stream()
                        .filter(trial -> trial.name().matches(".*(" + pattern + ").*"))
                        .toList();
    }

    /** A node that never closes must fail its trial, and not hold up the sweep. */
    private static boolean callWithinLimit(Trial trial)
            throws InterruptedException, ExecutionException, TimeoutException {
        FutureTask<Boolean> task = new FutureTask<>(trial.body());
        Thread.ofPlatform().name(trial.name()).daemon().start(task);
        return task.get(MOST_MINUTES, TimeUnit.MINUTES);
    }

    private static Outcome run(Trial trial) {
        Outcome outcome = Outcome.NOT_REACHED;
        String why = "";
        try {
            for (int tries = 0; tries < MOST_TRIES_TO_REACH && outcome == Outcome.NOT_REACHED; tries++) {
                outcome = callWithinLimit(trial) ? Outcome.SURVIVED : Outcome.NOT_REACHED;
            }
        } catch (InterruptedException | ExecutionException | TimeoutException e) {
            outcome = Outcome.FAILED;
            why = "; give that name as -Didem.sweep to try it again: " + e;
            e.printStackTrace();
        }
        System.out.println(outcome + " '" + trial.name() + "'" + why);
        return outcome;
    }
}
