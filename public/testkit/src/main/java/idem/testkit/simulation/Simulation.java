package idem.testkit.simulation;

import idem.engine.frames.ProgramThread;
import idem.engine.ports.BlobRef;
import idem.engine.run.ExecutionState;
import idem.engine.run.Phase;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.shard.Tuning;
import idem.engine.wire.RecordCodec;
import idem.testkit.simulation.Violation.Promise;
import idem.verifier.outcome.Outcome;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of a program under one schedule of faults, with a checker for each promise. */
public final class Simulation {
    private static final int MOST_VIOLATIONS = 3;
    private static final Map<String, String> HOST_COVERAGE = Map.of(
            "shards_restored", "shards restored from a checkpoint",
            "tasks_shared", "tasks run by another worker of their node",
            "moves_from_interims", "shards moved with an interim checkpoint",
            "recoveries_from_interims", "shards recovered with an interim checkpoint");

    final Cluster cluster;
    private final long seed;
    private final Faults faults;
    private final Watchdog watchdog;
    private final Map<Promise, Checker> checkers = new EnumMap<>(Promise.class);
    private final Set<Violation> violations = new LinkedHashSet<>();
    private RunState seen;

    /** What has given the run another plan, which ends this simulation. */
    private @Nullable RunCommand replanning;

    Simulation(Subject subject, Conditions conditions, long seed) {
        this(subject, conditions, seed, null);
    }

    Simulation(Subject subject, Conditions conditions, long seed, @Nullable Caches caches) {
        this.seed = seed;
        SurvivedErrors.reportTo(breach(Promise.P5));
        cluster = new Cluster(subject, conditions, new Dice(~seed), caches);
        faults = new Faults(cluster);
        watchdog = new Watchdog(cluster, faults, subject.outcome().requests());
        checkers.put(Promise.P1, new SameAnswer(subject));
        checkers.put(Promise.P2, new SavedForGood(cluster.storage));
        checkers.put(Promise.P3, new ExactlyOnce(subject.outcome()));
        checkers.put(Promise.P5, new HonestStop(cluster.storage));
        checkers.put(Promise.LOCAL_RECOVERY, new LocalRecovery(cluster));
        seen = cluster.log.state();
        cluster.log.observe(this::committed);
    }

    /**
     * Runs the schedule that {@code seed} stands for. It gets a thread of its own, since a checkpoint can hold an
     * exception, whose stack trace would otherwise make the schedule depend on who called.
     */
    public static Verdict run(Subject subject, long seed) {
        return run(subject, Conditions.draw(new Dice(seed)), seed);
    }

    /** As {@link #run}, with the {@link Preemptions} of rented machines besides. */
    public static Verdict runRented(Subject subject, long seed) {
        return onOwnThread(() -> {
            var dice = new Dice(seed);
            var simulation = new Simulation(subject, Conditions.draw(dice), seed);
            new Preemptions(simulation.cluster, dice).begin();
            return simulation.finish();
        });
    }

    /** As {@link #run}, with {@link SickMachines} besides, and so on enough machines for those. */
    public static Verdict runSick(Subject subject, long seed) {
        return onOwnThread(() -> {
            Conditions drawn = Conditions.draw(new Dice(seed));
            var simulation =
                    new Simulation(subject, drawn.on(drawn.machines() + SickMachines.LEAST_MACHINES - 1), seed);
            simulation.sicken();
            return simulation.finish();
        });
    }

    /** Runs without faults, but suspends objects at every poll, and each time replaces them with a restored snapshot. */
    public static Verdict runWithRoundTrips(Subject subject) {
        return runAndReplay(subject, Conditions.calm(3, 3, new Tuning(0, 1, 1 << 20, true)), 1);
    }

    /** As {@link #run}, and then replays many stretches of the run, as a spot check would. */
    static Verdict runAndReplay(Subject subject, Conditions conditions, long seed) {
        return onOwnThread(() -> {
            var simulation = new Simulation(subject, conditions, seed);
            simulation.cluster.replays = new StretchReplays(simulation.cluster.timeline);
            return simulation.finish();
        });
    }

    static Verdict run(Subject subject, Conditions conditions, long seed) {
        return onOwnThread(() -> new Simulation(subject, conditions, seed).finish());
    }

    /** As {@link #run}, with the tasks that earlier runs have left in {@code caches}, to which it adds its own. */
    static Verdict run(Subject subject, Conditions conditions, long seed, Caches caches) {
        return onOwnThread(() -> {
            List<String> earlier = new ArrayList<>();
            // A real cluster gives each plan new hosts too.
            while (true) {
                var attempt = new Simulation(subject, conditions, seed, caches);
                Verdict verdict = attempt.finish();
                if (attempt.replanning == null || !verdict.violations().isEmpty()) {
                    earlier.forEach(verdict.coverage()::count);
                    return verdict;
                }
                earlier.add(
                        attempt.replanning instanceof RunCommand.Probed(boolean isSame)
                                ? isSame ? "probes that found no difference" : "probes that found a difference"
                                : "smaller plans given up");
            }
        });
    }

    private static Verdict onOwnThread(Supplier<Verdict> schedule) {
        return CompletableFuture.supplyAsync(schedule, task -> new ProgramThread(task, "schedule").start())
                .join();
    }

    /** Makes the seed's {@link SickMachines} sick for good. The run has been submitted, so the first spell begins. */
    void sicken() {
        var sickness = new Sickness(new SickMachines(cluster.machines.size(), seed), cluster.timeline);
        sickness.submitted();
        cluster.sickness = sickness;
    }

    /** Runs until {@code condition} holds, and says whether it did so before the run stopped or was stuck. */
    boolean runUntil(BooleanSupplier condition) {
        while (seen.phase() == Phase.RUNNING && replanning == null && !watchdog.isStuck()) {
            if (condition.getAsBoolean()) {
                return true;
            }
            cluster.timeline.step();
        }
        return false;
    }

    Verdict finish() {
        var _ = runUntil(() -> false);
        if (cluster.replays != null) {
            cluster.replays.judge(cluster.layout.loadedOn(0), cluster.coverage, breach(Promise.P5));
        }
        if (replanning != null) {
            Objects.requireNonNull(cluster.records).replanned(replanning, seen);
        } else if (seen.phase() == Phase.RUNNING) {
            breach(Promise.PROGRESS)
                    .accept("the run is stuck in epoch " + seen.execution().epoch());
        } else {
            Outcome outcome = outcome();
            checkers.forEach((promise, checker) -> checker.stopped(seen, outcome, breach(promise)));
            if (cluster.records != null) {
                cluster.records.stopped(seen, outcome, cluster.storage);
                cluster.coverage.add("objects skipped", seen.skipping().report().skipped());
            }
        }
        Coverage coverage = cluster.coverage;
        coverage.count("runs " + seen.phase().name().toLowerCase(Locale.ROOT));
        coverage.add("virtual seconds", cluster.timeline.nowNs() / Timeline.SECOND);
        for (Node node : cluster.nodes) {
            Map<String, Long> counters = node.host.counters();
            HOST_COVERAGE.forEach((counter, what) -> coverage.add(what, counters.getOrDefault(counter, 0L)));
        }
        if (cluster.caches != null) {
            cluster.running().forEach(node -> node.host.close());
        }
        return new Verdict(seed, List.copyOf(violations), coverage, cluster.timeline.trace());
    }

    @Nullable
    Outcome outcome() {
        BlobRef blob = seen.outcome();
        byte[] encoded = blob == null ? null : cluster.storage.read(blob);
        if (blob != null && encoded == null) {
            breach(Promise.P2).accept("the run's outcome is on no disk");
        }
        return encoded == null ? null : RecordCodec.of(Outcome.class).decode(encoded);
    }

    private void committed(Entry entry) {
        if (replanning != null) {
            return;
        }
        RunState before = seen;
        seen = entry.state;
        if (!seen.plan().equals(before.plan())) {
            replanning = entry.command;
            return;
        }
        checkers.forEach((promise, checker) -> checker.committed(before, entry.command, entry.state, breach(promise)));
        if (entry.command instanceof RunCommand.Keep) {
            cluster.coverage.count("records of chunks");
        }
        if (entry.command != null
                && seen.execution().epoch() != before.execution().epoch()) {
            cluster.coverage.count(describe(entry.command, before.execution()));
            faults.epochEnded();
        }
    }

    private static String describe(RunCommand endOfEpoch, ExecutionState before) {
        if (endOfEpoch instanceof RunCommand.Commit && before.carriedFrom() != 0) {
            return "epochs committed without a lost node";
        }
        if (endOfEpoch instanceof RunCommand.Reassign reassign) {
            return switch (reassign.cause()) {
                case HANDOVER -> "handovers";
                case PLACEMENT -> "placements";
                case LOST_NODE -> "recoveries from a lost node";
                case LOST_CHECKPOINT ->
                    reassign.shelving() != null && reassign.shelving().resumes() != 0
                            ? "returns to a shelved commit"
                            : before.nextFallback().isPresent() && !reassign.afresh()
                                    ? "returns to a fallback"
                                    : "recoveries from a lost checkpoint";
            };
        }
        boolean stalled =
                endOfEpoch instanceof RunCommand.Commit commit && commit.verdict() == RunCommand.Verdict.STALLED;
        return stalled ? "epochs committed, widening a stall" : "epochs committed";
    }

    private Consumer<String> breach(Promise promise) {
        return detail -> {
            if (violations.stream()
                            .filter(violation -> violation.promise() == promise)
                            .count()
                    < MOST_VIOLATIONS) {
                violations.add(new Violation(promise, detail));
            }
        };
    }
}
