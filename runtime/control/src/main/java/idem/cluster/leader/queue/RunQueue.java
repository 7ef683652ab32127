package idem.cluster.leader.queue;

import idem.cluster.leader.AwakeClock;
import idem.cluster.leader.Term;
import idem.cluster.leader.queue.NeedHistory.Likeness;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.LedgerLimit;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.QueueTicket;
import idem.cluster.ledger.QueueTicket.Terms;
import idem.cluster.ledger.RunRecord;
import idem.cluster.ledger.Twins;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Load;
import idem.cluster.protocol.QueueReason;
import idem.cluster.protocol.RunShare;
import idem.cluster.protocol.Scheduling;
import idem.cluster.speed.Ratings;
import idem.cluster.transport.Address;
import idem.engine.coordinator.Rivals;
import idem.engine.errors.Errors;
import idem.engine.run.ExecutionState;
import idem.engine.run.Phase;
import idem.engine.run.RunUsage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the {@link Scheduler} its facts, and commits what it decides. The queue itself is in the ledger, and a new leader learns the
 * rest again. A twin goes wherever the run that it confirms does, so the scheduler is not told of it. Only the control thread may call
 * it, unless a method says otherwise.
 */
public final class RunQueue {
    private static final long DECIDE_EVERY_MS = 50;

    /** A review looks at every node, so a large cluster gets fewer of those that bring no news. */
    private static final int NODES_PER_MS = 2;

    /** A run that comes so long after the last of its program is not part of a sweep. */
    private static final long SWEEP_GAP_MS = 5000;

    private static final String FORECASTS = "the forecast of a run's needs";
    private static final Logger LOG = LoggerFactory.getLogger(RunQueue.class);

    private final Term term;
    private final AwakeClock clock;
    private final Supplier<Ratings> ratings;
    private final LoadPoller poller;
    private final LedgerLimit limit = new LedgerLimit(Runtime.getRuntime().maxMemory());
    private final NeedHistory history = new NeedHistory();
    private final FairTurns turns = new FairTurns();
    private final Shares sharing = new Shares();
    private final Suspensions suspensions = new Suspensions();
    private final Map<Long, WatchedRun> byRun = new TreeMap<>();
    private final Map<Long, RunUsage> usageByTag = new ConcurrentHashMap<>();
    private final Map<String, Long> arrivedMsByProgram = new HashMap<>();
    private final Map<Long, Integer> places = new HashMap<>();
    private long placesVersion = -1;
    private long seenVersion = -1;
    private List<NodeRecord> live = List.of();
    private List<Claim> claims = List.of();
    private Map<Long, RunShare> shares = Map.of();
    private Map<Long, QueueReason> reasons = Map.of();
    private long dueMs;
    private boolean wasRecovering;
    private boolean isDecided;
    private boolean committing;

    public RunQueue(Term term, AwakeClock clock, Calls calls, Supplier<Ratings> ratings) {
        this.ratings = ratings;
        this.term = term;
        this.clock = clock;
        poller = new LoadPoller(calls, term.loop());
    }

    /** Returns what each run that has left the queue is given, by its number. A twin is given every node of its side. */
    public Map<Long, RunShare> review(Ledger ledger, List<Address> voters) {
        follow(ledger);
        long nowMs = clock.millis();
        limit.follow(ledger, nowMs);
        if (nowMs >= dueMs) {
            dueMs = nowMs + Math.max(DECIDE_EVERY_MS, live.size() / NODES_PER_MS);
            isDecided = false;
            learn(nowMs);
            claims = claims(nowMs);
            Set<Integer> slowNodes = ratings.get().slow();
            boolean sparesVoters = ledger.roster().scale().isLarge();
            List<NodeRecord> usable = live.stream()
                    .filter(node -> node.stays() && !slowNodes.contains(node.node()))
                    .filter(node ->
                            !(sparesVoters && voters.contains(node.address().node())))
                    .toList();
            shares = sharing.review(
                    claims.stream().filter(run -> !run.isQueued()).toList(), this::watched, live, usable, nowMs);
        }
        return shares;
    }

    /** May be called from any thread. */
    public LedgerLimit limit() {
        return limit;
    }

    /** Acts on the last {@link #review}. */
    public void tick(Ledger ledger) {
        if (claims.stream().noneMatch(run -> run.isQueued() || run.is(Claim.Sign.OVERDUE))) {
            poller.forget();
        } else if (!shares.isEmpty()) {
            poller.askIfDue(ledger.roster(), () -> Scheduler.heapPercentOfInterest(claims), clock.millis());
        }
        if (!isDecided && !committing) {
            isDecided = true;
            decide();
        }
    }

    /** Returns the other runs, for the coordinator of an attempt at a run or at its twin. Any thread may call it, and use them. */
    public Rivals rivalsOf(RunRecord attempt) {
        return new Rivals() {
            @Override
            public Company company() {
                return companyOf(attempt, term.ledger());
            }

            @Override
            public void makeRoom() {
                term.loop().execute(() -> crowdOut(attempt));
            }
        };
    }

    /** An attempt that has ended is taken to be in company, since nothing must fail for it. */
    private static Rivals.Company companyOf(RunRecord attempt, Ledger ledger) {
        RunRecord run = ledger.run(attempt.id()).orElse(null);
        if (run == null || run.tag() != attempt.tag()) {
            return Rivals.Company.PRESENT;
        } else if (!run.ticket().shared()) {
            return Rivals.Company.NONE;
        }
        long admitted = ledger.running().stream()
                .filter(other -> other.isAdmitted() && !other.isTwin())
                .count();
        return admitted > 1 ? Rivals.Company.PRESENT : Rivals.Company.GONE;
    }

    private void crowdOut(RunRecord stopped) {
        follow(term.ledger());
        RunRecord run = stopped.isTwin()
                ? Twins.partnerOf(stopped, term.ledger().runs()).orElse(stopped)
                : stopped;
        WatchedRun seen = byRun.get(run.id());
        if (seen != null
                && seen.run().isAdmitted()
                && seen.run().ticket().attempt() == stopped.ticket().attempt()) {
            seen.crowdOut();
            dueMs = clock.millis();
        }
    }

    /** Hears what an attempt has taken so far. Any thread may call it. */
    public void hear(long runTag, RunUsage usage) {
        usageByTag.put(runTag, usage);
    }

    /** Says whether a run is to leave its nodes at its next commit. Any thread may call it. */
    public boolean awaitsCommit(long run) {
        return suspensions.awaitsCommit(run);
    }

    /** Returns a run's place in the queue of a ledger, which need not be the latest: from 1, or 0 if it is not there. */
    public int placeOf(RunRecord run, Ledger ledger) {
        if (run.isQueued() && ledger.version() != placesVersion) {
            placesVersion = ledger.version();
            places.clear();
            List<RunRecord> queued = ledger.running().stream()
                    .filter(other -> other.isQueued() && !other.isTwin())
                    .toList();
            Set<Long> starving = starvingAmong(queued);
            queued.stream()
                    .map(other -> claimOf(new WatchedRun(other, new Likeness("", 0), false, 0), starving, 0))
                    .sorted(Claim.ORDER)
                    .forEachOrdered(other -> places.put(other.id(), places.size() + 1));
        }
        return run.isQueued() ? places.getOrDefault(run.id(), 1) : 0;
    }

    public Scheduling schedulingOf(RunRecord run) {
        QueueTicket ticket = run.ticket();
        RunShare share = run.isAdmitted() ? shares.get(run.id()) : null;
        WatchedRun seen = byRun.get(run.id());
        return new Scheduling(
                run.isQueued() ? reasons.getOrDefault(run.id(), QueueReason.NONE) : QueueReason.NONE,
                ticket.terms() == Terms.TRIAL,
                ticket.suspensions(),
                share == null ? 0 : share.disks().size(),
                share == null
                        ? 0
                        : (int) shares.values().stream().filter(share::overlaps).count() - 1,
                share == null || seen == null ? 0 : (int) (100 * seen.usage().deniedShare()));
    }

    private void decide() {
        Optional<Claim> stopped =
                claims.stream().filter(run -> watched(run.id()).isCrowdedOut()).min(Claim.ORDER);
        if (stopped.isPresent()) {
            makeRoom(stopped.get());
            return;
        }
        boolean isRecovering = claims.size() > 1 && awaitsRecovery();
        if (wasRecovering && !isRecovering) {
            // The nodes were asked before the lost shards were back.
            poller.forget();
        }
        wasRecovering = isRecovering;
        var room = new Room(
                live.size(),
                live.stream().mapToInt(node -> node.who().cores()).sum(),
                poller.load(),
                poller.roughLoad(),
                isRecovering);
        Predicate<Claim> isHeldBack = run -> run.isQueued() && run.ticket().attempt() == 0 && !limit.letsRunsBegin();
        Scheduler.Plan plan =
                Scheduler.plan(claims.stream().filter(isHeldBack.negate()).toList(), room);
        reasons = new HashMap<>(plan.reasons());
        claims.stream()
                .filter(isHeldBack)
                .forEach(run -> reasons.put(run.id(), new QueueReason(QueueReason.Kind.KEPT_RUNS, 0)));
        List<QueueTicket.Change> changes = new ArrayList<>(suspensions.review(
                claims,
                plan.leaving(),
                sharing.misplaced(),
                run -> watched(run).run().state().execution(),
                clock.millis()));
        Set<Long> moved = changes.stream().map(QueueTicket.Change::run).collect(Collectors.toSet());
        changes.forEach(change -> LOG.info(
                "run {} {}",
                change.run(),
                change.to().queued() ? "makes way for other runs" : "is placed again, on nodes of its own"));
        plan.changes().stream().filter(change -> !moved.contains(change.run())).forEach(changes::add);
        if (!changes.isEmpty()) {
            commit(new Entry.Reissue(changes));
        }
    }

    private void makeRoom(Claim stopped) {
        List<QueueTicket.Change> changes = Crowding.makeRoom(stopped, claims);
        changes.stream()
                .filter(change -> change.to().attempt() > change.from().attempt())
                .forEach(change -> LOG.warn(
                        "runs have filled a heap between them, so run {} goes back to {}",
                        change.run(),
                        change.to().queued() ? "the queue" : "its checkpoint"));
        commit(new Entry.Reissue(changes));
    }

    /** Until lost shards are back at work, the nodes seem to have room that they don't. */
    private boolean awaitsRecovery() {
        Set<Integer> nodes = live.stream().map(NodeRecord::node).collect(Collectors.toSet());
        for (WatchedRun seen : byRun.values()) {
            ExecutionState execution = seen.run().state().execution();
            if (seen.run().isAdmitted()
                    && Arrays.stream(execution.nodes()).anyMatch(node -> node >= 0 && !nodes.contains(node))) {
                seen.recovers(execution.epoch() + 1, clock.millis());
            }
        }
        return byRun.values().stream().anyMatch(seen -> seen.holdsUpQueue(clock.millis()));
    }

    private void follow(Ledger ledger) {
        if (ledger.version() <= seenVersion) {
            return;
        }
        boolean isFirst = seenVersion < 0;
        if (isFirst) {
            Errors.survive(FORECASTS, () -> history.inherit(ledger.runs()));
        }
        seenVersion = ledger.version();
        long nowMs = clock.millis();
        live = ledger.roster().disks().stream()
                .filter(node -> node.isLive() && node.computes() && !node.who().twin())
                .toList();
        List<RunRecord> runs =
                ledger.running().stream().filter(run -> !run.isTwin()).toList();
        Set<Long> ended = new HashSet<>(byRun.keySet());
        for (RunRecord run : runs) {
            ended.remove(run.id());
            WatchedRun seen = byRun.get(run.id());
            if (seen == null) {
                byRun.put(run.id(), meet(run, isFirst, nowMs));
            } else {
                notice(seen.run(), run);
                seen.see(run, nowMs);
            }
        }
        for (long id : ended) {
            WatchedRun seen = Objects.requireNonNull(byRun.remove(id));
            if (ledger.run(id)
                    .filter(run -> run.state().phase() == Phase.FINISHED)
                    .isPresent()) {
                Errors.survive(FORECASTS, () -> history.record(id, seen.likeness, seen.measured(live.size(), true)));
            }
            dueMs = nowMs;
        }
        turns.seeWaiting(runs.stream().filter(RunRecord::isQueued).toList(), nowMs);
    }

    private WatchedRun meet(RunRecord run, boolean isInherited, long nowMs) {
        dueMs = nowMs;
        var likeness = Likeness.of(run);
        arrivedMsByProgram.values().removeIf(arrivedMs -> nowMs - arrivedMs >= SWEEP_GAP_MS);
        boolean isSingle = arrivedMsByProgram.put(likeness.program(), nowMs) == null && !isInherited;
        return new WatchedRun(run, likeness, isSingle, nowMs);
    }

    private void notice(RunRecord before, RunRecord now) {
        if (before.ticket().equals(now.ticket())) {
            return;
        }
        dueMs = clock.millis();
        boolean hasTurn = before.isQueued() && now.isAdmitted() && now.ticket().terms() != Terms.TRIAL;
        if (hasTurn) {
            turns.hadTurn(now);
        }
        if (hasTurn || before.tag() != now.tag()) {
            poller.forget();
        }
    }

    private void learn(long nowMs) {
        Set<Long> tags = new HashSet<>();
        Load load = poller.load();
        for (WatchedRun seen : byRun.values()) {
            RunRecord run = seen.run();
            RunUsage usage = run.isAdmitted() ? usageByTag.get(run.tag()) : null;
            if (usage != null) {
                tags.add(run.tag());
                turns.charge(run.origin().submitter(), seen.see(usage));
            }
            if (load != null) {
                seen.see(load);
            }
            if (seen.hasShownNeed(nowMs)) {
                Errors.survive(
                        FORECASTS, () -> history.record(run.id(), seen.likeness, seen.measured(live.size(), false)));
            }
            Errors.survive(
                    FORECASTS, () -> history.forecast(run.id(), seen.likeness).ifPresent(seen::expect));
        }
        usageByTag.keySet().retainAll(tags);
        if (turns.tally(nowMs)) {
            placesVersion = -1;
        }
    }

    private List<Claim> claims(long nowMs) {
        Set<Long> starving = starvingAmong(byRun.values().stream()
                .map(WatchedRun::run)
                .filter(RunRecord::isQueued)
                .toList());
        return byRun.values().stream()
                .map(seen -> claimOf(seen, starving, nowMs))
                .toList();
    }

    private Claim claimOf(WatchedRun seen, Set<Long> starving, long nowMs) {
        RunRecord run = seen.run();
        return seen.claim(live.size(), turns.usageOf(run.origin().submitter()), starving.contains(run.id()), nowMs);
    }

    /** Only the first of a line starves, or a long sweep would come to outrank everything. */
    private Set<Long> starvingAmong(List<RunRecord> queued) {
        Map<FairTurns.Line, Long> firsts = new HashMap<>();
        queued.stream()
                .filter(run -> turns.isStarving(run, clock.millis()))
                .forEach(run -> firsts.putIfAbsent(FairTurns.Line.of(run), run.id()));
        return Set.copyOf(firsts.values());
    }

    private WatchedRun watched(long run) {
        return Objects.requireNonNull(byRun.get(run));
    }

    /** One that fails is decided again. */
    private void commit(Entry entry) {
        committing = true;
        var _ = term.commitLarge(entry).whenCompleteAsync((_, _) -> committing = false, term.loop());
    }
}
