package idem.cluster.leader.queue;

import idem.cluster.leader.queue.Claim.Sign;
import idem.cluster.leader.queue.NeedHistory.Forecast;
import idem.cluster.leader.queue.NeedHistory.Likeness;
import idem.cluster.ledger.Need;
import idem.cluster.ledger.QueueTicket;
import idem.cluster.ledger.QueueTicket.Terms;
import idem.cluster.ledger.RunRecord;
import idem.cluster.protocol.Load;
import idem.engine.run.ExecutionState;
import idem.engine.run.RunUsage;
import java.util.EnumSet;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What this leader has seen of a run that has not stopped. It turns that into the run's {@link Claim}. */
final class WatchedRun {
    /** A trial is longer than a short run, since its code is cold. It also ends by the clock, for a run that mostly waits. */
    private static final long TRIAL_SPAN_MS = 2500;

    private static final long MOST_TRIAL_MS = 10_000;
    private static final long PROBATION_MS = 20_000;
    private static final int MOST_TRIALS_PER_PROGRAM = 16;

    /** A run that has been going for so long has shown that it is not short, however little it has computed. */
    private static final long SHOWN_MS = 5000;

    /** A run that was starving keeps its turn for so long. */
    private static final long LEAST_TURN_MS = 120_000;

    /** A run that can't be recovered, as when it waits for a disk, holds up the queue no longer than this. */
    private static final long MOST_RECOVERY_MS = 30_000;

    final Likeness likeness;

    /** Whether it came by itself, and not in a sweep, and so may differ from the like runs before it. */
    private final boolean isSingle;

    private RunRecord run;
    private long sinceMs;
    private ExecutionState atStart;
    private RunUsage usage = RunUsage.NONE;
    private @Nullable Forecast forecast;
    private double peakCores;

    /** The most that the nodes have said since it first had state. A checkpoint's size is a generous guess, which counts a shared value in every shard. */
    private OptionalInt fullestHeapPercent = OptionalInt.empty();

    private boolean wasStarving;

    /** Whether a node has stopped this attempt for lack of memory, and other runs may be to blame. */
    private boolean isCrowdedOut;

    /** The epoch that its latest recovery opened, and since when it has been recovering without a commit. */
    private int recoveredIn;

    private long recoveringSinceMs;

    WatchedRun(RunRecord run, Likeness likeness, boolean isSingle, long nowMs) {
        this.run = run;
        this.likeness = likeness;
        this.isSingle = isSingle;
        sinceMs = nowMs;
        atStart = run.state().execution();
    }

    RunRecord run() {
        return run;
    }

    RunUsage usage() {
        return usage;
    }

    /** Returns the most that it has wanted at once, in any attempt. */
    double peakCores() {
        return peakCores;
    }

    boolean isCrowdedOut() {
        return isCrowdedOut;
    }

    void crowdOut() {
        isCrowdedOut = true;
    }

    void see(RunRecord next, long nowMs) {
        if (next.state().recoveries() > run.state().recoveries()) {
            recovers(next.state().execution().epoch(), nowMs);
        }
        if (next.tag() != run.tag() || next.isQueued() != run.isQueued()) {
            sinceMs = nowMs;
            atStart = next.state().execution();
            usage = RunUsage.NONE;
            isCrowdedOut = false;
        }
        run = next;
    }

    /** Returns the time on cores that is news. */
    long see(RunUsage latest) {
        long workMs = Math.max(0, latest.workMs() - usage.workMs());
        usage = latest;
        peakCores = Math.max(peakCores, latest.cores());
        return workMs;
    }

    void see(Load load) {
        if (usage.heaps() > 0) {
            fullestHeapPercent = OptionalInt.of(Math.max(fullestHeapPercent.orElse(0), load.heapPercent()));
        }
    }

    /** The history forgets, so a forecast gives way only to one from a run that is as near. */
    void expect(Forecast latest) {
        if (forecast == null || latest.run() >= forecast.run()) {
            forecast = latest;
        }
    }

    void recovers(int epoch, long nowMs) {
        recoveringSinceMs = isRecovering() ? recoveringSinceMs : nowMs;
        recoveredIn = epoch;
    }

    boolean holdsUpQueue(long nowMs) {
        return isRecovering() && nowMs - recoveringSinceMs < MOST_RECOVERY_MS;
    }

    /** Says whether what it has taken so far is worth recording for the runs after it. */
    boolean hasShownNeed(long nowMs) {
        return run.isAdmitted() && (spanMs() > Need.SHORT_MS || nowMs - sinceMs >= SHOWN_MS);
    }

    /** Returns what it has been seen to need, on a cluster of so many nodes. */
    Need measured(int nodes, boolean isWhole) {
        return new Need((int) (100 * usage.meanCores()), heapPercent(nodes), spanMs(), isWhole)
                .withHeapOfAtLeast(Math.clamp(run.ticket().hunger(), 0, 100));
    }

    Claim claim(int nodes, double submittersUsage, boolean isStarving, long nowMs) {
        long forMs = nowMs - sinceMs;
        Set<Sign> signs = EnumSet.noneOf(Sign.class);
        if (run.isQueued()) {
            wasStarving = isStarving;
        } else {
            if (isOverdue(forMs)) {
                signs.add(Sign.OVERDUE);
            }
            if (isProtected(forMs)) {
                signs.add(Sign.PROTECTED);
            }
        }
        if (isStarving) {
            signs.add(Sign.STARVING);
        }
        return new Claim(
                run.id(),
                run.origin().booking().priority(),
                run.origin().submitter(),
                submittersUsage,
                likeness.program(),
                run.ticket(),
                forMs,
                need(nodes),
                trials(),
                signs);
    }

    private Need need(int nodes) {
        QueueTicket ticket = run.ticket();
        boolean knowsBetter =
                ticket.attempt() > 0 && (forecast == null || !forecast.need().isWhole());
        Need expected = forecast == null || knowsBetter ? ticket.need() : forecast.need();
        boolean hasOverrun = spanMs() > 2 * Math.max(expected.spanMs(), Need.SHORT_MS);
        double cores = Math.max(expected.cores(), Math.max(usage.cores(), usage.meanCores()));
        return new Need(
                (int) (100 * cores),
                Math.max(Math.max(expected.heapPercent(), ticket.need().heapPercent()), heapPercent(nodes)),
                Math.max(expected.spanMs(), spanMs()),
                expected.isWhole() && !hasOverrun);
    }

    /** More of a program's runs are tried at once with each that proves short. */
    private int trials() {
        if (run.ticket().attempt() > 0) {
            return 0;
        }
        int least = forecast == null ? (run.ticket().need().equals(Need.UNKNOWN) ? 1 : 0) : isSingle ? 1 : 0;
        return Math.clamp(forecast == null ? 0 : forecast.shortInARow(), least, MOST_TRIALS_PER_PROGRAM);
    }

    private boolean isOverdue(long forMs) {
        return switch (run.ticket().terms()) {
            case Terms.REGULAR, Terms.EVICTED -> false;
            case Terms.TRIAL -> spanMs() > TRIAL_SPAN_MS || forMs > MOST_TRIAL_MS;
            case Terms.PROBATION -> forMs > PROBATION_MS;
        };
    }

    private boolean isProtected(long forMs) {
        ExecutionState execution = run.state().execution();
        boolean hasJustResumed =
                run.ticket().suspensions() > 0 && execution.committed() <= atStart.committed() && forMs < LEAST_TURN_MS;
        return execution.ended() || hasJustResumed || (wasStarving && forMs < LEAST_TURN_MS);
    }

    /** Of earlier attempts, and of the time under earlier leaders, the ledger knows only how long they ran. */
    private long spanMs() {
        return atStart.ranMs() + usage.spanMs();
    }

    private int heapPercent(int nodes) {
        return (int) Math.min(fullestHeapPercent.orElse(100), 100 * usage.heaps() / Math.max(1, nodes));
    }

    private boolean isRecovering() {
        return run.isAdmitted() && run.state().committedEpoch() < recoveredIn;
    }
}
