package idem.cluster.leader.queue;

import idem.cluster.leader.queue.Claim.Sign;
import idem.cluster.ledger.Need;
import idem.cluster.ledger.QueueTicket;
import idem.cluster.ledger.QueueTicket.Terms;
import idem.cluster.protocol.Load;
import idem.cluster.protocol.QueueReason;
import idem.cluster.protocol.QueueReason.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which runs are on the nodes, as a pure function. See journal/one-scheduler.md.
 *
 * <p>Runs start in their {@linkplain Claim#ORDER order} while their needs fit, and the first that does not fit holds up the rest. A
 * run that may be short passes them all, on trial. One that outlasts its trial stays only if its turn has come.
 */
final class Scheduler {
    /** Each run has a coordinator on the leader's one thread. Trials may take the places beyond those for regular runs. */
    static final int MOST_RUNNING = 64;

    static final int MOST_REGULAR = 48;

    /** How long a run is watched before another joins it in its turn. */
    static final long SETTLE_MS = 1000;

    /** A node stops a run when its heap is about three quarters full. The last of the room below that is kept for trials. */
    static final int ROOMY_HEAP_PERCENT = 60;

    static final int TRIAL_HEAP_PERCENT = 67;

    /** A run of any need may start beside others whose state is as small as this, once the heaps are two thirds free. */
    static final int NEGLIGIBLE_HEAP_PERCENT = 6;

    static final int CLEARED_HEAP_PERCENT = 33;

    /** The time that nodes get to collect what a run has left. */
    static final long CLEARING_MS = 3000;

    /** A run that had to make room for another waits so long for its turn, before it is tried alone. */
    static final long EVICTED_MS = 10_000;

    static final double BUSY = 0.75;

    /** So many of a submitter's runs share busy cores while nobody knows when one of them will end. */
    static final int MOST_OPEN_ENDED = 3;

    /** Runs with so many nodes each don't slow each other, so they need not wait for idle cores. */
    static final int NODES_TO_RUN_APART = 8;

    /** Trials together may ask for so many times the cores, of which one that is unknown is taken to want half. */
    private static final double TRIAL_LOAD = 1.5;

    private static final double LEAST_TRIAL_CORES = 0.25;

    /** Why a run is to go back to the queue. */
    enum Leave {
        /** Its turn has not come. Nobody waits for that, so it stays until it has a checkpoint. */
        AT_LEISURE,
        /** Another run waits for its memory. */
        AT_ONCE
    }

    /**
     * @param changes to be committed together
     * @param leaving the runs to suspend, each at its next commit
     */
    record Plan(List<QueueTicket.Change> changes, Map<Long, Leave> leaving, Map<Long, QueueReason> reasons) {}

    private final Room room;
    private final List<Claim> ranked;

    /** Those that are on the nodes, and those that this plan starts. */
    private final List<Claim> running;

    private final Map<Long, Leave> leaving = new HashMap<>();
    private final Map<Long, QueueReason> reasons = new HashMap<>();
    private final boolean hasSettled;
    private final int regularBefore;
    private int startedInTurn;
    private int startedHeapPercent;

    private Scheduler(List<Claim> runs, Room room) {
        this.room = room;
        ranked = runs.stream().sorted(Claim.ORDER).toList();
        running = new ArrayList<>(ranked.stream().filter(run -> !run.isQueued()).toList());
        hasSettled = regular().allMatch(run -> run.sinceMs() >= SETTLE_MS);
        regularBefore = (int) regular().count();
    }

    static Plan plan(List<Claim> runs, Room room) {
        var scheduler = new Scheduler(runs, room);
        int leastPriority = scheduler.holdProbation();
        List<Claim> waiting = scheduler.ranked.stream()
                .filter(run -> run.isQueued() || run.is(Sign.OVERDUE))
                .filter(run -> !scheduler.reasons.containsKey(run.id()) && !scheduler.leaving.containsKey(run.id()))
                .filter(run -> run.priority() >= leastPriority)
                .toList();
        boolean wasIdle = scheduler.running.isEmpty();
        if (!wasIdle) {
            waiting.forEach(scheduler::offerTrial);
        }
        scheduler.admitInOrder(waiting);
        return new Plan(scheduler.changes(), scheduler.leaving, scheduler.reasons);
    }

    /** Returns the share of a heap below which garbage can't change a decision, and so is not worth collecting. */
    static int heapPercentOfInterest(List<Claim> runs) {
        int most = runs.stream()
                .filter(Claim::isQueued)
                .mapToInt(Claim::heapPercent)
                .max()
                .orElse(0);
        return Math.max(CLEARED_HEAP_PERCENT, ROOMY_HEAP_PERCENT - most);
    }

    /**
     * Clears the nodes for a run that was stopped for lack of memory, and keeps them clear for a while. Only that can show
     * whether it fits at all. Returns the least priority of the runs that may start meanwhile.
     */
    private int holdProbation() {
        Claim tried = ranked.stream()
                .filter(run -> run.isOn(Terms.PROBATION) && !run.isQueued() && !run.is(Sign.OVERDUE))
                .findFirst()
                .or(() -> ranked.stream().filter(this::isDueProbation).findFirst())
                .orElse(null);
        if (tried == null) {
            return Integer.MIN_VALUE;
        }
        ranked.stream()
                .filter(run -> run.isQueued() && run.priority() <= tried.priority())
                .forEach(run -> reasons.put(run.id(), new QueueReason(Kind.PROBATION, tried.id())));
        if (tried.isQueued() && running.isEmpty() && hasNoneLeftFor(SETTLE_MS)) {
            start(tried, Terms.PROBATION);
        } else if (tried.isQueued()) {
            running.stream()
                    .filter(run -> !run.isOn(Terms.TRIAL) || run.is(Sign.OVERDUE))
                    .forEach(run -> leaving.put(run.id(), Leave.AT_ONCE));
        }
        return tried.priority();
    }

    /** A run like one that has finished probably fits, so it waits for its turn, unless it has been stopped twice. */
    private boolean isDueProbation(Claim run) {
        return run.isQueued()
                && (run.isOn(Terms.PROBATION) || mayHaveFilledTheHeap(run))
                && (!run.need().isWhole() || run.ticket().requeues() > 1)
                && run.sinceMs() >= CLEARING_MS
                && running.stream()
                        .noneMatch(other -> other.priority() > run.priority()
                                || other.is(Sign.PROTECTED)
                                || other.isOn(Terms.PROBATION));
    }

    /** A node may stop the wrong run. The one that then made room may fit no heap, and would wait for as long as the other lasts. */
    private boolean mayHaveFilledTheHeap(Claim run) {
        return run.isOn(Terms.EVICTED)
                && run.sinceMs() >= EVICTED_MS
                && !run.need().isWhole()
                && running.stream().noneMatch(other -> other.program().equals(run.program()));
    }

    private void offerTrial(Claim run) {
        if (!run.isQueued() || run.trials() == 0 || run.ticket().isHungry() || running.size() >= MOST_RUNNING) {
            return;
        }
        if (startsApartSoon(run)) {
            return;
        }
        List<Claim> trials = running.stream()
                .filter(other -> other.isOn(Terms.TRIAL) && !other.is(Sign.OVERDUE))
                .toList();
        long ofProgram = trials.stream()
                .filter(other -> other.program().equals(run.program()))
                .count();
        double cores = trials.stream().mapToDouble(this::coresOnTrial).sum() + coresOnTrial(run);
        Load load = room.roughLoad();
        int weighed = run.heapPercent() <= NEGLIGIBLE_HEAP_PERCENT ? 0 : run.heapPercent();
        // A short run's state is known, so it need not wait to hear how much garbage the heaps hold.
        boolean hasHeap = run.need().isShort()
                ? run.heapPercent() <= NEGLIGIBLE_HEAP_PERCENT
                        || heapPercentOfRunning() + run.heapPercent() <= TRIAL_HEAP_PERCENT
                : load != null && !room.isRecovering() && load.heapPercent() + weighed <= TRIAL_HEAP_PERCENT;
        if (hasHeap && ofProgram < run.trials() && (trials.isEmpty() || cores <= TRIAL_LOAD * room.cores())) {
            start(run, Terms.TRIAL);
        }
    }

    /** A run that is probably long, and need not wait, would only be placed twice for a trial. */
    private boolean startsApartSoon(Claim run) {
        boolean seemsLong = !run.need().isShort()
                && (!run.need().equals(Need.UNKNOWN)
                        || regular().anyMatch(other -> other.program().equals(run.program())));
        if (!seemsLong || !runApart()) {
            return false;
        }
        QueueReason obstacle = obstacleTo(run);
        return obstacle == null || obstacle.kind() == Kind.MEASURING;
    }

    private double coresOnTrial(Claim run) {
        return run.need().isShort()
                ? Math.clamp(run.need().cores(), LEAST_TRIAL_CORES, Math.max(1, room.cores()))
                : room.cores() / 2.0;
    }

    private void admitInOrder(List<Claim> waiting) {
        Claim blocker = null;
        QueueReason block = QueueReason.NONE;
        Set<String> blockedSubmitters = new HashSet<>();
        for (Claim run : waiting) {
            if (run.isQueued() && running.stream().anyMatch(other -> other.id() == run.id())) {
                continue;
            }
            // Cores are shared by submitter, so one that has had its share does not hold up the others.
            if (blocker != null
                    && (block.kind() != Kind.CORES
                            || run.priority() < blocker.priority()
                            || blockedSubmitters.contains(run.submitter()))) {
                refuse(run, new QueueReason(Kind.BEHIND, blocker.id()), block.isPassing());
                continue;
            }
            QueueReason obstacle = obstacleTo(run);
            if (obstacle == null) {
                start(run, Terms.REGULAR);
                continue;
            }
            refuse(run, obstacle, obstacle.isPassing());
            boolean makesRoom = (obstacle.kind() == Kind.MEMORY || obstacle.kind() == Kind.LIMIT) && makeRoomFor(run);
            if (makesRoom || !mayBePassed(run, obstacle)) {
                blocker = blocker == null || obstacle.kind() != Kind.CORES ? run : blocker;
                block = obstacle;
                blockedSubmitters.add(run.submitter());
            }
        }
    }

    private void refuse(Claim run, QueueReason reason, boolean isPassing) {
        if (run.isQueued()) {
            reasons.put(run.id(), reason);
        } else if (!isPassing && !run.is(Sign.PROTECTED)) {
            leaving.putIfAbsent(run.id(), Leave.AT_LEISURE);
        }
    }

    /** Others may pass a hungry run only while it has an earlier one to wait for, or it would never get its turn. */
    private boolean mayBePassed(Claim run, QueueReason obstacle) {
        return (obstacle.kind() == Kind.MEMORY || obstacle.kind() == Kind.CLEARING)
                && (run.is(Sign.STARVING)
                        || (run.ticket().isHungry()
                                && regular().anyMatch(other -> Claim.ORDER.compare(other, run) < 0)));
    }

    /** Has the last run that this one outranks leave, and says whether there is one. The heaps are then weighed again. */
    private boolean makeRoomFor(Claim run) {
        Optional<Claim> last = running.stream()
                .filter(other -> other.id() != run.id() && !other.is(Sign.PROTECTED) && outranks(run, other))
                .max(Claim.ORDER);
        if (last.isPresent() && !leaving.containsValue(Leave.AT_ONCE) && hasNoneLeftFor(CLEARING_MS)) {
            leaving.put(last.get().id(), Leave.AT_ONCE);
        }
        return last.isPresent();
    }

    private static boolean outranks(Claim run, Claim other) {
        boolean arePeers = run.priority() == other.priority() && run.submitter().equals(other.submitter());
        return run.priority() > other.priority() || (run.is(Sign.STARVING) && !arePeers);
    }

    private boolean hasNoneLeftFor(long millis) {
        return ranked.stream().noneMatch(run -> run.isQueued() && run.ticket().attempt() > 0 && run.sinceMs() < millis);
    }

    private @Nullable QueueReason obstacleTo(Claim run) {
        List<Claim> others =
                running.stream().filter(other -> other.id() != run.id()).toList();
        if (others.isEmpty()) {
            return null;
        }
        if (regular().count() >= MOST_REGULAR || others.size() >= MOST_RUNNING) {
            return new QueueReason(Kind.LIMIT, others.size());
        }
        if (run.isQueued() && run.isOn(Terms.PROBATION) && run.sinceMs() < CLEARING_MS) {
            return new QueueReason(Kind.CLEARING, 0);
        }
        if (room.isRecovering()) {
            return new QueueReason(Kind.RECOVERY, 0);
        }
        Load load = room.load();
        if (load == null || (run.isQueued() && others.stream().anyMatch(other -> keepsPlaceBefore(other, run)))) {
            return new QueueReason(Kind.MEASURING, 0);
        }
        int claimed = others.stream().mapToInt(Claim::heapPercent).sum();
        int heapPercent = Math.max(
                claimed + run.heapPercent(),
                load.heapPercent() + startedHeapPercent + (run.isQueued() ? run.heapPercent() : 0));
        boolean isCleared = claimed <= NEGLIGIBLE_HEAP_PERCENT && load.heapPercent() <= CLEARED_HEAP_PERCENT;
        if (heapPercent > ROOMY_HEAP_PERCENT && !isCleared) {
            return new QueueReason(Kind.MEMORY, heapPercent);
        }
        List<Claim> rivals =
                regular().filter(other -> other.priority() >= run.priority()).toList();
        if (!hasCores(run, rivals, load)) {
            return new QueueReason(Kind.CORES, rivals.size());
        }
        // Any need may be wrong, so the runs at most double before they are measured again.
        int batch = Math.max(runApart() ? MOST_OPEN_ENDED : 1, regularBefore);
        boolean waitsToMeasure = run.isQueued() && !rivals.isEmpty() && (!hasSettled || startedInTurn >= batch);
        return waitsToMeasure ? new QueueReason(Kind.MEASURING, 0) : null;
    }

    /** A run on trial may prove long, and must then not find that its submitter's later runs have taken its turn. */
    private static boolean keepsPlaceBefore(Claim tried, Claim run) {
        return tried.isOn(Terms.TRIAL)
                && !tried.is(Sign.OVERDUE)
                && !tried.need().isShort()
                && tried.submitter().equals(run.submitter())
                && Claim.ORDER.compare(tried, run) < 0;
    }

    private boolean hasCores(Claim run, List<Claim> rivals, Load load) {
        // The nodes' own figure counts what no run reports, such as the compiler, but can't tell whose work it is.
        double measured = run.isQueued() && rivals.size() == running.size() ? load.busyPercent() / 100.0 : 0;
        if (Math.max(measured, busyShareOf(rivals)) < BUSY || run.is(Sign.STARVING) || runApart()) {
            return true;
        }
        if (rivals.stream().anyMatch(other -> other.priority() > run.priority())) {
            return false;
        }
        List<Claim> own = rivals.stream()
                .filter(other -> other.submitter().equals(run.submitter()))
                .toList();
        long submitters = Stream.concat(rivals.stream(), Stream.of(run))
                .map(Claim::submitter)
                .distinct()
                .count();
        return (own.size() < rivals.size() && busyShareOf(own) < BUSY / (double) submitters)
                || (own.size() < MOST_OPEN_ENDED
                        && own.stream().anyMatch(other -> !other.need().isWhole()));
    }

    private boolean runApart() {
        return room.nodes() >= NODES_TO_RUN_APART * (regular().count() + 1);
    }

    private double busyShareOf(List<Claim> runs) {
        return runs.stream().mapToDouble(run -> run.need().cores()).sum() / Math.max(1, room.cores());
    }

    private int heapPercentOfRunning() {
        return running.stream().mapToInt(Claim::heapPercent).sum();
    }

    private Stream<Claim> regular() {
        return running.stream().filter(run -> run.isOn(Terms.REGULAR));
    }

    private void start(Claim run, Terms terms) {
        running.removeIf(other -> other.id() == run.id());
        running.add(run.startedOn(terms));
        reasons.remove(run.id());
        if (run.isQueued() && terms == Terms.REGULAR) {
            startedInTurn++;
            startedHeapPercent += run.heapPercent();
        }
    }

    private List<QueueTicket.Change> changes() {
        Map<Long, QueueTicket> next = new HashMap<>();
        running.forEach(run ->
                next.put(run.id(), run.ticket().admitted(run.ticket().shared() || running.size() > 1)));
        return ranked.stream()
                .map(run -> run.getting(next.getOrDefault(run.id(), run.ticket())))
                .filter(change -> !change.to().equals(change.from()))
                .toList();
    }
}
