package idem.cluster.leader.queue;

import idem.cluster.ledger.QueueTicket;
import idem.cluster.protocol.Load;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which runs are on the nodes, as a pure function. See journal/run-queue.md.
 *
 * <p>Nobody knows what a run will need, so this works as congestion control does. Runs are added a few at a time, each time that
 * those before have had a while to show their needs and have left room. When a heap fills all the same, the last to have come go
 * back to the queue, and the programs involved get longer to show their needs.
 */
final class AdmissionPolicy {
    /** Each run has a host on every node, and a coordinator on the leader's one thread. */
    static final int MOST_RUNNING = 64;

    /** How long a run is watched before another joins it. */
    static final long SETTLE_MS = 1000;

    /** A node stops a run when its heap is about three quarters full. */
    static final int ROOMY_HEAP_PERCENT = 60;

    /** A run that is known to be hungry waits until half of those three quarters are free. */
    static final int HALF_EMPTY_HEAP_PERCENT = 33;

    /** Others that hold no more than this are not why a run lacked memory. */
    static final int NEGLIGIBLE_HEAP_PERCENT = 6;

    static final int BUSY_PERCENT = 75;

    /** The time that nodes get to collect what a run has left, during which no other run starts. */
    static final long CLEARING_MS = 3000;

    private static final long LEAST_HUNGRY_SETTLE_MS = 4000;
    private static final long MOST_FIRST_SETTLE_MS = 120_000;
    private static final long MOST_SETTLE_MS = 3_600_000;
    private static final int MOST_DOUBLINGS = 8;

    /** A hungry neighbour excuses a run for this many more stops than it has had itself. */
    private static final int EXCUSED_STOPS = 3;

    static final Comparator<Run> QUEUE_ORDER =
            Comparator.comparingInt(Run::priority).reversed().thenComparingLong(Run::id);

    /** What a run is known to have done about memory. */
    enum Overflow {
        NONE,
        /** It is running, and a node has just stopped it for lack of memory. */
        REPORTED,
        /** It was queued for that, and all that ran beside it then still run, so the heaps show what those held. */
        WITNESSED
    }

    /**
     * A run that has not stopped.
     *
     * @param program is the same for the variants of one model
     * @param sinceMs how long it has been running, or queued with its present {@link QueueTicket#settleMs}
     */
    record Run(long id, int priority, String program, QueueTicket ticket, long sinceMs, Overflow overflow) {
        QueueTicket.Change getting(QueueTicket next) {
            return new QueueTicket.Change(id, ticket, next);
        }
    }

    sealed interface Decision {
        /** The changes may be none. */
        record Reissue(List<QueueTicket.Change> changes) implements Decision {}

        /** The run lacks memory through no fault of the others. */
        record Fail(long run) implements Decision {}
    }

    private static final Decision WAIT = new Decision.Reissue(List.of());

    private AdmissionPolicy() {}

    /** Decides what to do now. The load is null unless it was measured lately, and since a run last started. */
    static Decision decide(List<Run> runs, @Nullable Load load) {
        List<Run> ranked = runs.stream().sorted(QUEUE_ORDER).toList();
        List<Run> running = ranked.stream().filter(run -> !run.ticket.queued()).toList();
        List<Run> queued = ranked.stream().filter(run -> run.ticket.queued()).toList();
        for (Run run : running) {
            if (run.overflow == Overflow.REPORTED) {
                return run.ticket.shared() ? makeRoom(run, running, queued) : new Decision.Fail(run.id);
            }
        }
        if (running.isEmpty()) {
            return admit(queued.stream().limit(1).toList(), running);
        }
        if (load == null) {
            return WAIT;
        }
        for (Run run : queued) {
            if (isSuspect(run, running)) {
                if (run.sinceMs < CLEARING_MS) {
                    return WAIT;
                }
                if (load.heapPercent() <= NEGLIGIBLE_HEAP_PERCENT) {
                    return new Decision.Fail(run.id);
                }
            }
        }
        return admit(next(queued, running, load), running);
    }

    /** Returns the share of a heap below which garbage can't change a decision, and so is not worth collecting. */
    static int heapPercentOfInterest(List<Run> runs) {
        if (runs.stream().anyMatch(run -> run.overflow == Overflow.WITNESSED)) {
            return NEGLIGIBLE_HEAP_PERCENT;
        }
        boolean hungry = runs.stream().anyMatch(run -> run.ticket.queued() && run.ticket.isHungry());
        return hungry ? HALF_EMPTY_HEAP_PERCENT : ROOMY_HEAP_PERCENT;
    }

    /** Once may be a coincidence, and a hungry neighbour may have let go of its memory since. */
    private static boolean isSuspect(Run run, List<Run> running) {
        return run.overflow == Overflow.WITNESSED
                && run.ticket.attempt() > 1
                && running.stream()
                        .noneMatch(other -> other.ticket.isHungry()
                                && run.ticket.attempt() <= other.ticket.attempt() + EXCUSED_STOPS);
    }

    private static List<Run> next(List<Run> queued, List<Run> running, Load load) {
        List<Run> chosen = new ArrayList<>();
        int most = Math.min(MOST_RUNNING - running.size(), batchSize(running.size(), load));
        for (Run run : queued) {
            if (chosen.size() >= most || !haveSettled(running, run, load)) {
                break;
            }
            if (!run.ticket.isHungry()) {
                if (load.heapPercent() > ROOMY_HEAP_PERCENT) {
                    break;
                }
                chosen.add(run);
            } else if (run.sinceMs >= run.ticket.settleMs() && load.heapPercent() <= HALF_EMPTY_HEAP_PERCENT) {
                return chosen.isEmpty() ? List.of(run) : chosen;
            } else if (QUEUE_ORDER.compare(run, running.getFirst()) < 0) {
                // Others may pass a hungry run only while it has an earlier one to wait for, or it would never get its
                // turn.
                break;
            }
        }
        return chosen;
    }

    /**
     * On busy cores a further run only slows the rest, so the wait doubles with each that runs. Similar runs then go a few at a
     * time, and yet a short one never waits for long ones to end. No run waits in these ways for one of a lower priority.
     */
    private static boolean haveSettled(List<Run> running, Run candidate, Load load) {
        List<Run> peers = running.stream()
                .filter(run -> run.priority >= candidate.priority)
                .toList();
        long turnMs =
                load.busyPercent() < BUSY_PERCENT ? 0 : SETTLE_MS << Math.clamp(peers.size() - 1L, 0, MOST_DOUBLINGS);
        return running.stream().allMatch(run -> run.sinceMs >= SETTLE_MS)
                && peers.stream().allMatch(run -> run.sinceMs >= Math.max(turnMs, run.ticket.settleMs()));
    }

    /** Returns how many more would fit if they were like those that run, but at least one, and at most as many again. */
    private static int batchSize(int running, Load load) {
        int byHeap = running * HALF_EMPTY_HEAP_PERCENT / Math.max(1, load.heapPercent());
        int byCores = running * BUSY_PERCENT / Math.max(1, load.busyPercent());
        return Math.clamp(Math.min(byHeap, byCores) - running, 1, running);
    }

    private static Decision admit(List<Run> chosen, List<Run> running) {
        boolean shared = chosen.size() + running.size() > 1;
        List<QueueTicket.Change> changes = new ArrayList<>();
        chosen.forEach(run -> changes.add(run.getting(run.ticket.admitted(shared))));
        running.stream()
                .filter(run -> !chosen.isEmpty() && !run.ticket.shared())
                .forEach(run -> changes.add(run.getting(run.ticket.admitted(true))));
        return new Decision.Reissue(changes);
    }

    /**
     * The run that was stopped goes on from its checkpoint, and the later half of those behind it go back to the queue. If
     * none is behind it, it goes back itself, unless its company has left by now.
     */
    private static Decision makeRoom(Run stopped, List<Run> running, List<Run> queued) {
        int place = running.indexOf(stopped);
        int behind = running.size() - 1 - place;
        int leaving = running.size() == 1 ? 0 : Math.max(1, Math.ceilDiv(behind, 2));
        List<Run> evicted = running.subList(running.size() - leaving, running.size());
        long youngestMs = running.stream().mapToLong(Run::sinceMs).min().orElseThrow();
        long settleMs = Math.clamp(
                Math.max(Math.min(2 * youngestMs, MOST_FIRST_SETTLE_MS), 2 * stopped.ticket.settleMs()),
                LEAST_HUNGRY_SETTLE_MS,
                MOST_SETTLE_MS);
        Set<String> programs = new HashSet<>(Set.of(stopped.program));
        evicted.forEach(run -> programs.add(run.program));

        List<QueueTicket.Change> changes = new ArrayList<>();
        for (List<Run> some : List.of(running, queued)) {
            for (Run run : some) {
                QueueTicket next = programs.contains(run.program) ? run.ticket.settlingIn(settleMs) : run.ticket;
                if (evicted.contains(run)) {
                    next = next.requeued();
                } else if (run.id == stopped.id) {
                    // What the others held may not be free yet, so this attempt does not count as one of its own.
                    next = next.requeued().admitted(leaving > 0);
                }
                if (!next.equals(run.ticket)) {
                    changes.add(run.getting(next));
                }
            }
        }
        return new Decision.Reissue(changes);
    }
}
