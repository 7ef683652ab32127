package idem.engine.coordinator;

import idem.engine.ports.Member;
import idem.engine.run.ExecutionState;
import idem.engine.run.Fallback;
import idem.engine.run.RunCommand;
import java.util.List;
import java.util.Optional;

/**
 * Keeps a run at the furthest commit that can be had. Nobody can know whether a checkpoint's holders will return, so the run goes back and
 * computes it again. It {@linkplain ExecutionState#shelved shelves} the commit, and goes on from that if they return first. The coordinator
 * calls it under its own lock.
 */
final class Shelf {
    /** A review looks at every layer. */
    private static final long REVIEW_GAP_NS = 250_000_000;

    /** By then a host has said so if it can't fetch the commit that the run has gone to, and the one that it left may be needed again. */
    private static final long LEAST_TURN_NS = 30_000_000_000L;

    private final NodePool pool;
    private final Homecoming homecoming;

    /** When the run last went to another commit, and how many results it had saved by then. A new leader counts from its own start. */
    private long turnedNs;

    private int savedThen = -1;
    private long reviewedNs;

    /** Holders that are live may still not answer. The run then takes turns of this length at computing and at asking them, which double. */
    private long turnNs;

    private boolean doubtsLiveHolders;

    /** Whether the run is at a commit to which it has gone back, in order to compute. It does not wait for that one too. */
    private boolean hasGoneBack;

    private List<Integer> awaitedDisks = List.of();

    /** What has become of the holders of a checkpoint that can't be had. */
    enum Holders {
        AWAY,
        /** They are live, and don't answer. */
        SILENT,
        GONE
    }

    Shelf(NodePool pool, Homecoming homecoming, long nowNs) {
        this.pool = pool;
        this.homecoming = homecoming;
        turnedNs = nowNs;
        reviewedNs = nowNs;
    }

    /** Lists the disks whose return would spare the run some work. */
    List<Integer> awaitedDisks() {
        return awaitedDisks;
    }

    /** Converts time on the nodes that are left to time on all, so that the run's progress can be compared with a shelved commit's. */
    long workMs(ExecutionState execution, long elapsedNs) {
        double share =
                execution.shelved().isEmpty() ? 1 : (double) coresOf(pool.live()) / Math.max(1, coresOf(pool.all()));
        return (long) (share * (double) elapsedNs / 1e6);
    }

    /** Says whether to leave the committed checkpoints, of which one is overdue from holders that are live. */
    boolean givesUpOnLiveHolders(long nowNs) {
        return hasGoneBack || nowNs - turnedNs >= turnNs;
    }

    /** Chooses where the run goes, since it can't have one of its committed checkpoints. That is always further back, so it ends at one that can be had. */
    RunCommand.Shelving goBack(EpochContext now, Holders holders, long nowNs) {
        doubtsLiveHolders = holders == Holders.SILENT;
        if (doubtsLiveHolders) {
            turnNs = Math.max(LEAST_TURN_NS, 2 * turnNs);
        }
        turn(nowNs);
        hasGoneBack = true;
        long fallbackMs = now.execution().nextFallback().map(Fallback::ranMs).orElse(0L);
        return new RunCommand.Shelving(
                holders != Holders.GONE,
                furthestBetween(now, fallbackMs, now.execution().ranMs())
                        .map(Fallback::committed)
                        .orElse(0),
                false);
    }

    /** Says to go on from a shelved commit that is ahead and can be had, or to give them all up once the run has passed them. */
    Optional<RunCommand.Shelving> review(EpochContext now, int saved, long uncommittedNs, long nowNs) {
        ExecutionState execution = now.execution();
        if (execution.shelved().isEmpty()) {
            awaitedDisks = List.of();
            return Optional.empty();
        }
        if (nowNs - reviewedNs < REVIEW_GAP_NS) {
            return Optional.empty();
        }
        reviewedNs = nowNs;
        savedThen = savedThen < 0 ? saved : savedThen;
        long doneMs = execution.ranMs() + workMs(execution, uncommittedNs);
        Fallback furthest = execution.shelved().getFirst();
        // A new result is saved only once all the earlier ones have been computed again.
        boolean isPassed = saved > savedThen || furthest.ranMs() <= doneMs;
        awaitedDisks = isPassed ? List.of() : homecoming.holdersAwaited(now, furthest.checkpoints().stream());
        if (isPassed) {
            boolean isNeedless = saved > savedThen || nowNs - turnedNs >= LEAST_TURN_NS;
            return isNeedless ? Optional.of(RunCommand.Shelving.CLEAR) : Optional.empty();
        }
        if (homecoming.areMoreComing(nowNs) || (doubtsLiveHolders && nowNs - turnedNs < turnNs)) {
            return Optional.empty();
        }
        Optional<Fallback> ahead = furthestBetween(now, doneMs, Long.MAX_VALUE);
        if (ahead.isPresent()) {
            turn(nowNs);
            hasGoneBack = false;
        }
        return ahead.map(commit -> new RunCommand.Shelving(true, commit.committed(), false));
    }

    /** Results that were on their way may yet be saved, so they are counted at the next review. */
    private void turn(long nowNs) {
        turnedNs = nowNs;
        savedThen = -1;
    }

    private Optional<Fallback> furthestBetween(EpochContext now, long leastMs, long mostMs) {
        return now.execution().shelved().stream()
                .filter(commit -> commit.ranMs() > leastMs
                        && commit.ranMs() < mostMs
                        && homecoming
                                .holdersAwaited(now, commit.checkpoints().stream())
                                .isEmpty())
                .findFirst();
    }

    private static int coresOf(List<Member> members) {
        return members.stream().mapToInt(Member::cores).sum();
    }
}
