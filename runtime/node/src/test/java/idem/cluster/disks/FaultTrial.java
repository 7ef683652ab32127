package idem.cluster.disks;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Takes a new cluster through its stages, and makes one step fail. */
final class FaultTrial {
    /** The other nodes would hide most mistakes of one, so most of these strike them all. */
    enum Fault {
        /** The step fails on the first node to come to it. */
        IO_ERROR_ON_ONE,
        /** The step fails on each node that comes to it. */
        IO_ERROR,
        /** Every disk is full from that step on, for a while, and the reserves are no help. */
        NO_SPACE,
        /** The first node to come to the step loses all that it had not synced, while the others go on. */
        POWER_CUT_ON_ONE,
        /** Every disk loses all that was not synced. */
        POWER_CUT,
        /** Every disk keeps its names, and a part of what was not synced. */
        TORN_POWER_CUT;

        /** What a power cut leaves changes only at a sync, unless names are kept. */
        boolean appliesTo(Step step) {
            Call.Kind kind = step.kind();
            if (kind == Call.Kind.READ) {
                return this == IO_ERROR || (this == IO_ERROR_ON_ONE && step.founders() > 1);
            }
            boolean writes = kind == Call.Kind.WRITE || kind == Call.Kind.SYNC || kind == Call.Kind.RENAME;
            return switch (this) {
                case IO_ERROR -> true;
                case NO_SPACE -> kind != Call.Kind.DELETE;
                case POWER_CUT_ON_ONE -> kind == Call.Kind.SYNC && step.founders() > 1;
                case POWER_CUT -> kind == Call.Kind.SYNC;
                case IO_ERROR_ON_ONE -> writes && step.founders() > 1;
                case TORN_POWER_CUT -> writes;
            };
        }
    }

    private static final Duration QUIET = Duration.ofMillis(400);
    private static final Duration FULL_FOR = Duration.ofSeconds(2);

    private record Series(FaultyDisk disk, Step first) {}

    private final @Nullable Step target;
    private final Fault fault;
    private final Site site;
    private final Map<Series, Integer> counts = new HashMap<>();
    private final Set<Step> steps = new LinkedHashSet<>();

    private @Nullable Stage stage;
    private @Nullable CompletableFuture<Void> mended;

    private FaultTrial(int founders, @Nullable Step target, Fault fault) throws IOException {
        this.target = target;
        this.fault = fault;
        this.site = new Site(founders, this::errorFor);
    }

    /** Lists the steps that any node takes when nothing fails. */
    static List<Step> steps(int founders, Stage last) throws Exception {
        FaultTrial trial = new FaultTrial(founders, null, Fault.IO_ERROR);
        trial.playUpTo(last);
        return List.copyOf(trial.steps);
    }

    /** Says whether any node came to the step, and throws if the cluster did not get over it. */
    static boolean run(Step step, Fault fault) throws Exception {
        return new FaultTrial(step.founders(), step, fault).playUpTo(step.stage());
    }

    private boolean playUpTo(Stage last) throws IOException, InterruptedException, ExecutionException {
        try (site) {
            try {
                for (Stage next : Stage.upTo(last)) {
                    enter(next);
                    next.play(site);
                    awaitQuiet();
                }
                CompletableFuture<Void> struck = enter(null);
                if (struck != null) {
                    struck.get();
                    assertUnharmed();
                }
                return struck != null;
            } catch (AssertionError | RuntimeException e) {
                // If the fault could not be undone, its future says why.
                throw new AssertionError("at " + site.addresses + ", " + enter(null) + ": " + e, e);
            }
        }
    }

    /** What a stage has set going, such as deleting a replica, belongs to that stage. */
    private void awaitQuiet() throws InterruptedException {
        int before;
        do {
            before = stepsBeforeFault();
            Thread.sleep(QUIET);
        } while (stepsBeforeFault() != before);
    }

    private synchronized int stepsBeforeFault() {
        return mended == null ? steps.size() : 0;
    }

    /** Some harm shows only when the files are next read, so it ends with a power cut. */
    private void assertUnharmed() throws IOException, InterruptedException {
        for (int node = 0; node < site.founders(); node++) {
            site.start(node);
        }
        site.awaitSettled();
        Squares.run(site);
        site.cutPower();
        site.restorePower(false, () -> {});
        Squares.assertAllSaved(site);
    }

    private synchronized @Nullable CompletableFuture<Void> enter(@Nullable Stage next) {
        stage = next;
        return mended;
    }

    private synchronized int errorFor(FaultyDisk disk, Call call) {
        if (stage == null) {
            return 0;
        }
        String file = disk.kindOf(call.path());
        int nth =
                counts.merge(new Series(disk, new Step(site.founders(), stage, call.kind(), file, 1)), 1, Integer::sum);
        Step step = new Step(site.founders(), stage, call.kind(), file, nth);
        steps.add(step);
        if (!step.equals(target) || (mended != null && fault != Fault.IO_ERROR)) {
            return 0;
        }
        mended = strike(disk);
        return fault == Fault.NO_SPACE ? Shim.ENOSPC : Shim.EIO;
    }

    private CompletableFuture<Void> strike(FaultyDisk disk) {
        return switch (fault) {
            case IO_ERROR_ON_ONE, IO_ERROR -> CompletableFuture.completedFuture(null);
            case NO_SPACE -> {
                site.disks.forEach(FaultyDisk::keepFull);
                yield later(FULL_FOR, () -> site.disks.forEach(FaultyDisk::free));
            }
            case POWER_CUT_ON_ONE -> {
                disk.unplug();
                yield later(Duration.ZERO, () -> site.plugIn(disk));
            }
            case POWER_CUT, TORN_POWER_CUT -> {
                site.cutPower();
                yield later(Duration.ZERO, () -> site.restorePower(fault == Fault.TORN_POWER_CUT, () -> {}));
            }
        };
    }

    private static CompletableFuture<Void> later(Duration delay, FaultyDisk.Change change) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        change.make();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                CompletableFuture.delayedExecutor(
                        delay.toMillis(), TimeUnit.MILLISECONDS, task -> new Thread(task).start()));
    }
}
