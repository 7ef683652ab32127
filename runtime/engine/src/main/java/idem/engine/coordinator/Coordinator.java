package idem.engine.coordinator;

import static java.util.function.Predicate.not;

import idem.engine.errors.Errors;
import idem.engine.errors.Tries;
import idem.engine.placement.Placement;
import idem.engine.placement.Rebalancer;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Blobs;
import idem.engine.ports.ClusterScale;
import idem.engine.ports.Effort;
import idem.engine.ports.Member;
import idem.engine.ports.Network;
import idem.engine.ports.TooFewCopiesException;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Report;
import idem.engine.run.BlockedReason;
import idem.engine.run.ExecutionState;
import idem.engine.run.Phase;
import idem.engine.run.Progress;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.RunUsage;
import idem.engine.run.ShardRecord;
import idem.engine.run.Skipping;
import idem.verifier.outcome.Outcome;
import java.lang.System.Logger.Level;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Steers one run from the control group's leader. It calls for checkpoints, commits epochs and finds the end. Where shards
 * run is up to its {@link ShardMover}, which results are saved to its {@link ResultCommitter}, and what follows when a node is
 * full to its {@link MemoryPolicy}.
 *
 * <p>It keeps nothing that the next leader can't learn again from the hosts' reports, and it acts only by proposing
 * commands, so two coordinators at once do no harm. It is thread-safe and never blocks, and its lock guards all its parts.
 */
public final class Coordinator {
    private static final System.Logger LOG = System.getLogger(Coordinator.class.getName());

    /** Hosts answer a new leader within a tick or two, unless they are very many. */
    private static final long FIRST_STATUS_NS = 100_000_000;

    private static final String LENDING = "the choice of borrowers";
    private static final String METERING = "the metering of a run";

    private final Network network;
    private final Blobs blobs;
    private final LongSupplier nanoClock;
    private final Proposer proposer;
    private final NodePool pool;
    private final ViewBroadcaster broadcaster;
    private final TraceKeeper trace;
    private final ShardMover mover;
    private final Homecoming homecoming;
    private final Shelf shelf;
    private final Borrowing borrowing;
    private final ResultCommitter results;
    private final MemoryPolicy memory;
    private final CheckpointScheduler scheduler;
    private final long createdNs;
    private final UsageMeter meter;
    private final Supplier<RunUsage> usage;
    private final Supplier<Progress> progress;
    private final OutcomeCollector outcomes = new OutcomeCollector(Direction.SendFindings::new);
    private final Effort effort = new Effort();
    private final ChurnDetector churn = new ChurnDetector();
    private final WorkerGrace grace = new WorkerGrace();
    private final DrainFirst drainFirst = new DrainFirst();
    private final Outage outage = new Outage();
    private final Tries endings;

    /** Since the last commit, or the last wait for nodes that were away. */
    private long runningSinceNs;

    /** It is null unless the run is running. */
    private @Nullable EpochContext known;

    private TerminationDetector termination = TerminationDetector.UNKNOWN;
    private volatile Skipping skipping = Skipping.NONE;
    private boolean checkpointWanted;
    private boolean mayFinish = true;
    private boolean isCommitAwaited;

    /** It is null until {@link #pollHistories} is first called. */
    private @Nullable HistoryPoll historyPoll;

    private @Nullable SpotChecks spotChecks;
    private boolean logsTurns;

    /** Whether the last epoch suggests that the run is over, which only further ones can confirm. */
    private boolean seemsOver;

    /** Whether the last epoch suggests that, or had only idle hosts. */
    private boolean wasAtRest;

    /** Makes a coordinator whose {@code propose} completes once the command is applied here, or is given up on. */
    public Coordinator(
            Network network, Blobs blobs, Function<RunCommand, CompletableFuture<?>> propose, LongSupplier nanoClock) {
        this.network = network;
        this.blobs = blobs;
        this.nanoClock = nanoClock;
        endings = new Tries(nanoClock);
        long nowNs = nanoClock.getAsLong();
        proposer = new Proposer(this, command -> propose.apply(skipping.inPlaceOf(command)));
        pool = new NodePool(nanoClock);
        broadcaster = new ViewBroadcaster(network, pool, effort, nanoClock);
        trace = new TraceKeeper(proposer, nanoClock);
        mover = new ShardMover(network, proposer, pool, trace, nanoClock, nowNs);
        homecoming = new Homecoming(pool);
        shelf = new Shelf(pool, homecoming, nowNs);
        borrowing = new Borrowing(network, pool);
        results = new ResultCommitter(network, proposer, nowNs);
        memory = new MemoryPolicy(
                network, proposer, pool, mover, () -> await(BlockedReason.Lack.ROOM, NodePool.disksOf(pool.away())));
        scheduler = new CheckpointScheduler(nowNs);
        meter = new UsageMeter(pool);
        usage = pool.tallied(meter::sample);
        progress = pool.tallied(pool::progress);
        runningSinceNs = nowNs;
        createdNs = nowNs;
    }

    /** Tells it of the other runs, which may be to blame when a node is full. */
    public synchronized void setRivals(Rivals rivals) {
        memory.setRivals(rivals);
    }

    /** Says how far round the ring of nodes the first placement starts, from 0 to 1. Runs that share nodes get different turns. */
    public synchronized void setTurn(double turn) {
        mover.setTurn(turn);
    }

    /** See {@link Effort}. */
    public synchronized void chargeTo(LongConsumer usualNs) {
        effort.chargeTo(usualNs);
    }

    /** Until it is told otherwise, it takes the cluster to be small. */
    public synchronized void setScale(ClusterScale scale) {
        pool.setScale(scale);
        if (known != null) {
            known.placement().tell(adviser -> adviser.hearScale(scale));
        }
    }

    /** Names the live nodes that must compute nothing of this run, though their disks may keep its checkpoints. */
    public synchronized void setBystanders(List<Member> nodes) {
        pool.setBystanders(nodes);
    }

    /** Tells it on which further disks repair has put a layer, by its hash. Any thread may call the function. */
    public synchronized void setRepairedCopies(Function<String, List<Integer>> disksByHash) {
        homecoming.setRepairedCopies(disksByHash);
    }

    /** Names the attached workers whose servers are live and not slow, whatever they are themselves. */
    public synchronized void setWorkersWithWellServers(Set<Integer> nodes) {
        grace.see(nodes);
    }

    /** Has it call for checkpoints as soon as it can, since the run is to leave its nodes. */
    public synchronized void setCommitAwaited(boolean awaited) {
        isCommitAwaited = awaited;
    }

    /** Call it at regular times. */
    public synchronized RunUsage sampleUsage() {
        return usage.get();
    }

    /** While it may not, a run that has ended keeps its shards, and only gathers its {@link #outcome}. */
    public synchronized void setMayFinish(boolean may) {
        mayFinish = may;
    }

    /** Says whether the run has ended, and every shard has said how. */
    public synchronized boolean hasOutcome() {
        return known != null && outcomes.parts() == known.execution().shards().size();
    }

    /** Call it only if it {@link #hasOutcome}. */
    public synchronized Outcome outcome() {
        return outcomes.outcome();
    }

    /** Has the shards remember their latest turns, for {@link #pollHistories}. Call it before the first update. */
    public synchronized void logTurns() {
        logsTurns = true;
    }

    /** Asks the shards how far their objects have got, and about their turns until some time. Call it until it has all their answers. */
    public synchronized Optional<HistoryPoll.Findings> pollHistories(long untilUs) {
        if (known == null) {
            return Optional.empty();
        }
        if (historyPoll == null) {
            historyPoll = new HistoryPoll(known.execution().shards().size(), untilUs);
        }
        return historyPoll.advance(known.state(), pool.live(), network, nanoClock.getAsLong());
    }

    /** Has samples of the run replayed from now on, and fails it if one comes out otherwise. */
    public synchronized void spotCheck(SpotChecks.Machines machines, SpotChecks.Budget budget) {
        spotChecks = new SpotChecks(network, pool, machines, budget, nanoClock.getAsLong());
    }

    /** Says why the run must fail, if a spot check has disagreed. */
    public synchronized Optional<String> alarm() {
        return spotChecks == null ? Optional.empty() : spotChecks.alarm();
    }

    /** As {@link #update(RunState, List, List)}, where no node is absent. */
    public void update(RunState state, List<Member> members) {
        update(state, members, List.of());
    }

    /**
     * Takes the latest state and the live nodes. Call it after every change to either, and every 20 ms.
     *
     * @param absent the nodes that are not live, but may return
     */
    public synchronized void update(RunState state, List<Member> members, List<Member> absent) {
        proposer.requireSound();
        results.see(state);
        if (state.phase() != Phase.RUNNING) {
            known = null;
            return;
        }

        effort.count(Effort.Step.MEMBER, members.size());
        see(members, absent);
        ExecutionState execution = state.execution();
        skipping = state.skipping();
        memory.see(execution);
        if (known == null || execution.epoch() > known.epoch().number()) {
            // A new leader guesses that the hosts are up to date, since the whole view is large.
            int previous = known == null
                    ? execution.epoch()
                    : known.isPlaced() ? known.epoch().number() : 0;
            Placement placement =
                    known == null ? new Placement(execution.shards().size()) : known.placement();
            placement.renew(() -> newRebalancer(state));
            effort.count(Effort.Step.SHARD_IN_EPOCH, execution.shards().size());
            boolean recovered =
                    known != null && execution.recoveries() > known.execution().recoveries();
            if (recovered) {
                churn.recovered(nanoClock.getAsLong());
            }
            if (recovered || execution.committed() != termination.epoch()) {
                // An epoch that was counted may have ended in a rollback, after which the same counts prove nothing.
                termination = TerminationDetector.UNKNOWN;
            }
            results.seeEpoch(execution);
            var epoch = new OpenEpoch(execution);
            var views = new Views(state, pool, results, () -> pool.laggards(epoch.owners()));
            known = new EpochContext(state, epoch, views, execution.nodes(), placement);
            checkpointWanted = known.epoch().isPartial();
            scheduler.setHubs(known.hasHubs());
            if (logsTurns) {
                pool.live().forEach(member -> network.toHost(member.node(), new Direction.LogTurns().toPacket()));
            }
            // Hosts can do nothing for a run without owners, and their answers would hold up the view that they need.
            if (known.isPlaced()) {
                broadcaster.announce(views, previous, checkpointWanted);
                LOG.log(Level.DEBUG, () -> "epoch " + epoch.number() + " is announced");
            }
        }
        EpochContext now = known;
        if (spotChecks != null && !execution.ended()) {
            SpotChecks checks = spotChecks;
            Errors.survive(SpotChecks.WHAT, () -> checks.advance(now::duties, nanoClock.getAsLong()));
        }
        known.placement().tell(adviser -> adviser.hearLive(pool.live(), nanoClock.getAsLong()));
        decide(known);
        if (!proposer.isDeciding()) {
            if (!awaitsVerdict(known)) {
                broadcaster.spareSlowNodes(known.views());
            }
            broadcaster.bypassFailedDeputies(known.views(), checkpointWanted);
        }
        Errors.survive(LENDING, () -> borrowing.review(now.views().dedicated()));
        Errors.survive(TraceKeeper.WHAT, () -> trace.review(now, pool, results.isWithholding()));
    }

    public synchronized void receive(int node, byte[] packet) {
        if (known == null) {
            return;
        }
        effort.count(Effort.Step.REPORT, 1);
        effort.count(Effort.Step.REPORT_BYTE, packet.length);
        Report heard = Report.CODEC.decode(packet);
        Errors.survive(TraceKeeper.WHAT, () -> trace.hear(node, heard));
        switch (heard) {
            case Report.Status status -> hear(known, node, status);
            case Report.Agreed agreed ->
                results.hear(node, agreed.agreement(), known.epoch().owners());
            case Report.AllAgreed agreed -> results.hear(agreed);
            case Report.ChunksStored stored -> results.hear(node, stored);
            case Report.Published published -> {
                known.placement().tell(adviser -> published.traces().forEach(adviser::hear));
                results.hear(node, published);
            }
            case Report.Standbys report -> mover.hear(known, node, report);
            case Report.Prefetched prefetched -> {
                mover.hear(node, prefetched);
                decide(known);
            }
            case Report.Handover handover -> {
                mover.hear(known, node, handover);
                decide(known);
            }
            case Report.WorkersHeld held -> mover.hear(known, node, held);
            case Report.Ended ended -> hear(known, ended);
            case Report.Replayed replayed -> {
                if (spotChecks != null) {
                    spotChecks.hear(node, replayed, known.epoch().owners());
                }
            }
            case Report.Histories soFar -> {
                if (historyPoll != null) {
                    historyPoll.hear(soFar);
                }
            }
            case Report.EarlierTurns earlier -> {
                if (historyPoll != null) {
                    historyPoll.hear(node, earlier);
                }
            }
            case Report.CheckpointDeclined declined -> abandon(known.execution(), declined.epoch());
            case Report.CheckpointLost lost -> giveUpCheckpoint(known, lost);
            case Report.ResultLost lost -> giveUpResult(known, lost);
            case Report.CheckpointAway away -> awaitCheckpoint(known, away);
            case Report.InitialStateAway away -> awaitInitialState(known, away);
            case Report.OutOfMemory full -> memory.hear(known, node, full);
            case Report.NodeRestarted restarted -> memory.hear(known, node, restarted);
            case Report.Broken(int epoch) -> restart(known, node, epoch);
            case Report.Failed failed -> proposer.decide(new RunCommand.Fail(failed.why()));
        }
    }

    /** Hears which nodes are accused, and has successors fetch their shards while the verdict is awaited. */
    public synchronized void accused(Set<Integer> nodes) {
        churn.accused(nodes, nanoClock.getAsLong());
        if (pool.doubts().accused(nodes) && known != null) {
            mover.prepareForLosses(known);
        }
    }

    /** Hears which nodes say that they have just slowed down, and prepares as for the {@link #accused}. */
    public synchronized void alarmed(Set<Integer> nodes) {
        if (pool.doubts().alarmed(nodes) && known != null) {
            mover.prepareForLosses(known);
        }
    }

    public synchronized Progress progress() {
        return progress.get();
    }

    public synchronized Optional<BlockedReason> blockedReason() {
        long nowNs = nanoClock.getAsLong();
        Optional<BlockedReason> withheld = results.blockedReason(nowNs);
        Optional<BlockedReason> computedAgain = Optional.of(shelf.awaitedDisks())
                .filter(not(List::isEmpty))
                .map(disks -> new BlockedReason(BlockedReason.Lack.CHECKPOINT, disks));
        return outage.blockedReason(() -> NodePool.disksOf(pool.away()), nowNs)
                .or(() -> computedAgain)
                .or(() -> withheld);
    }

    private Rebalancer newRebalancer(RunState state) {
        ExecutionState execution = state.execution();
        var rebalancer = new Rebalancer(
                state.line(), execution.shards().size(), pool.live(), pool.scale(), effort, nanoClock.getAsLong());
        // A new leader houses the old one's shards before any host has reported. Nodes are numbered as they join, so
        // these were there
        // when the run was at its widest, and have probably compiled it.
        IntStream.range(0, execution.mostOwners()).forEach(rebalancer::hearWarm);
        return rebalancer;
    }

    private void see(List<Member> members, List<Member> absent) {
        churn.see(members, nanoClock.getAsLong());
        List<Member> away = Stream.concat(absent.stream(), members.stream().filter(churn::presumesLost))
                .toList();
        if (known != null && away.size() != pool.suspected().size()) {
            known.placement().tell(adviser -> adviser.hearOfFault(nanoClock.getAsLong()));
        }
        if (pool.see(members.stream().filter(not(churn::presumesLost)).toList(), away)) {
            broadcaster.forgetLostNodes();
            homecoming.seeMembers(nanoClock.getAsLong());
        }
        if (pool.live().isEmpty() && !members.isEmpty()) {
            homecoming.expect();
        }
    }

    private void hear(EpochContext now, int node, Report.Status status) {
        boolean wasAwaited = awaitsFirstStatus(now) && now.isPlaced() && now.hasOwnersOutside(pool.admitted());
        pool.hear(node, status);
        Errors.survive(METERING, () -> meter.hear(node, status));
        SpotChecks checks = spotChecks;
        if (checks != null) {
            Errors.survive(SpotChecks.WHAT, () -> checks.hear(status));
        }
        now.epoch().hear(node, status, network);
        results.hear(node, status.agreement(), now.epoch().owners());
        Errors.survive(LENDING, () -> borrowing.hear(node, status));
        mover.hear(now, node, status);
        int epoch = now.epoch().number();
        if (status.epoch() == epoch && status.checkpointing() && !checkpointWanted) {
            // An earlier leader called for them.
            callForCheckpoints(now);
        } else if (status.epoch() < epoch || (status.epoch() == epoch && checkpointWanted && !status.checkpointing())) {
            if (status.epoch() > 0 || !isAboutToStartAgain(now, node)) {
                broadcaster.remind(now.views(), node, status.epoch(), checkpointWanted);
            }
        } else if (status.epoch() == epoch && !checkpointWanted) {
            scheduler.heard(nanoClock.getAsLong(), node, status.exposure().replayNs(pool.coresAfterLosing(node)));
            scheduler.heardOfAge(nanoClock.getAsLong(), status.exposure().ageNs());
            if (status.exposure().ahead()) {
                scheduler.heardAhead(node);
            }
        }
        // The next update is as far off as a run that starts on one node may take in all.
        boolean mayBeOver = now.epoch().isIdle() && now.state().line().colocated().length > 0;
        if (now.epoch().isComplete() || mayBeOver || wasAwaited) {
            decide(now);
        }
    }

    /** A new host has no use for the whole view of an epoch whose owners are mostly gone. Hundreds of those would hold up the next. */
    private boolean isAboutToStartAgain(EpochContext now, int host) {
        Set<Integer> owners = now.epoch().owners();
        return pool.isLarge()
                && !owners.contains(host)
                && 2 * owners.stream().filter(pool::isLive).count() < owners.size();
    }

    private void hear(EpochContext now, Report.Ended ended) {
        outcomes.hear(ended);
        if (outcomes.isReadyForMore()) {
            decide(now);
        }
    }

    private void decide(EpochContext now) {
        if (proposer.isDeciding() || pool.admitted().isEmpty()) {
            return;
        }
        boolean lost = now.hasOwnersOutside(pool.live());
        if (!lost) {
            pool.judge(now.epoch().owners());
        }
        boolean lacksOwners = now.isPlaced() && now.hasOwnersOutside(pool.admitted());
        Set<Integer> missed = lacksOwners ? pool.unadmitted(now.epoch().owners()) : Set.of();
        if (grace.awaits(
                missed, pool.live(), node -> pool.hasHeard(node) && !memory.hasGivenUp(), nanoClock.getAsLong())) {
            return;
        }
        if (!lacksOwners) {
            homecoming.end();
        } else if (awaitsFirstStatus(now) || awaitsReturns(now) || memory.holdsRecoveryBack()) {
            return;
        }
        Optional<String> alarm = alarm();
        Optional<RunCommand.Shelving> shelving =
                lacksOwners || !now.isPlaced() || now.execution().ended()
                        ? Optional.empty()
                        : shelf.review(now, results.saved().size(), uncommittedNs(), nanoClock.getAsLong());
        if (alarm.isPresent()) {
            proposer.decide(new RunCommand.Fail(alarm.get()));
        } else if (!now.isPlaced()) {
            scheduler.starts(
                    now.state().packs().stream().mapToLong(BlobRef::size).sum()
                            / pool.live().stream().mapToInt(Member::cores).sum());
            if (pool.isLarge() && now.hasHubsInPlan() && !now.execution().hasBegun()) {
                scheduler.startsAmongHundreds(nanoClock.getAsLong());
            }
            mover.start(now);
        } else if (lacksOwners) {
            if (lost || pool.slow().stream().anyMatch(now.epoch().owners()::contains)) {
                scheduler.lost(nanoClock.getAsLong());
            }
            if (pool.isLarge()
                    && now.hasHubsInPlan()
                    && 2 * missed.size() > now.epoch().owners().size()) {
                scheduler.startsAmongHundreds(nanoClock.getAsLong());
            }
            // Survivors that were at rest have nothing to keep, and a partial commit could not find the end.
            boolean mayCarry = !wasAtRest || movedSinceCommit(now.execution());
            mover.recover(now, mayCarry && haveCheckpointsBegun(now));
        } else if (mover.hasSealedShards(now)) {
            mover.finishHandovers(now);
        } else if (shelving.isPresent()) {
            follow(now, shelving.get());
        } else if (now.execution().ended()) {
            finish(now.execution());
        } else if (now.epoch().isComplete() && now.epoch().isPartial()) {
            commitSurvivors(now);
        } else if (now.epoch().isComplete()) {
            commit(now);
        } else {
            mover.nameSuccessors(now);
            if (!checkpointWanted) {
                moveOrCall(now);
            } else if (holdsDrainUp(now)) {
                abandon(now.execution(), now.execution().checkpointEpoch());
            }
        }
    }

    private boolean waitsForEveryNode(EpochContext now) {
        return pool.isLarge() && now.hasHubs();
    }

    /** A new leader learns only from a survivor whether checkpoints are under way, and would otherwise abandon them. */
    private boolean awaitsFirstStatus(EpochContext now) {
        return !pool.hasHeardAny()
                && nanoClock.getAsLong() - createdNs < FIRST_STATUS_NS
                && now.epoch().owners().stream().anyMatch(pool::isLive);
    }

    /**
     * A recovery that can't fetch a checkpoint fences off owners that could go on without a replay when they are back. A large cluster may have
     * lost hundreds. A small one tries at once, since a standby may have the checkpoint, or only the leader may be cut off from its holders.
     */
    private boolean awaitsReturns(EpochContext now) {
        List<Integer> holders = homecoming.holdersAwaited(now);
        if (!holders.isEmpty() && isWorthWaiting(now) && pool.isLarge()) {
            await(BlockedReason.Lack.CHECKPOINT, holders);
            homecoming.expect();
            return true;
        }
        return homecoming.isUnderWay(now, nanoClock.getAsLong());
    }

    private boolean isWorthWaiting(EpochContext now) {
        return homecoming.isWorthWaiting(uncommittedNs(), now.execution().ranMs() * 1_000_000, nanoClock.getAsLong());
    }

    private long uncommittedNs() {
        return nanoClock.getAsLong() - runningSinceNs;
    }

    /** The hosts of a large cluster take seconds to say that they have heard a call. */
    private boolean haveCheckpointsBegun(EpochContext now) {
        return now.epoch().hasBegunCheckpoints()
                || (checkpointWanted
                        && scheduler.sinceCallNs(nanoClock.getAsLong())
                                < now.views().reportDelayNs());
    }

    /** A decision that fails is made again. */
    private synchronized CompletableFuture<RunCommand> endingFailed(Throwable failure) {
        Errors.report("the storing of an outcome", failure);
        return endings.allowAnother()
                ? CompletableFuture.failedFuture(failure)
                : CompletableFuture.completedFuture(new RunCommand.Fail(
                        Tries.lastly("the outcome could not be stored: " + Errors.unwrap(failure))));
    }

    private void finish(ExecutionState execution) {
        if (outcomes.parts() < execution.shards().size()) {
            outcomes.ask(execution.shards(), network, nanoClock.getAsLong());
        } else if (mayFinish) {
            proposer.attempt(() -> Ending.of(outcomes, skipping, blobs)
                    .exceptionallyCompose(this::endingFailed)
                    .thenCompose(command -> proposer.propose(command))
                    .whenComplete((_, failure) -> blobs.doubtHoldersOf(TooFewCopiesException.blobsOf(failure))));
        }
    }

    private boolean holdsDrainUp(EpochContext now) {
        long nowNs = nanoClock.getAsLong();
        return pool.isAnyToBeDrained(now.epoch().owners())
                && drainFirst.abandons(now.epoch().number(), scheduler.sinceCallNs(nowNs), nowNs);
    }

    /** Shards move only between a commit and the next call, so no move costs a checkpoint. A call that is due waits only briefly for them. */
    private void moveOrCall(EpochContext now) {
        long nowNs = nanoClock.getAsLong();
        if (drainFirst.putsCallOff(pool.isAnyToBeDrained(now.epoch().owners()), nowNs)) {
            var _ = mover.rebalance(now, true, false, nowNs);
            return;
        }
        boolean yields = results.awaitsReplays() && scheduler.yieldsToReplay(pool.meanInflowBytes(), nowNs);
        // A shard is busy just after its restore, so a run that was at rest is given time to come to rest again.
        boolean awaitsRest = wasAtRest && movedSinceCommit(now.execution());
        // With hubs, a checkpoint costs more than the next loss would, and a large cluster always has losses.
        boolean fearsLoss = churn.wantsCheckpoint() && !now.hasHubs();
        boolean hurries = !awaitsRest && (seemsOver || (!yields && fearsLoss));
        boolean awaitsVerdict = awaitsVerdict(now);
        boolean due = hurries
                || isCommitAwaited
                || now.epoch().isUrgent()
                || (!yields
                        && !awaitsVerdict
                        && scheduler.isDue(nowNs)
                        && !(waitsForEveryNode(now) && results.awaitsReplays() && scheduler.waitsForAgreement(nowNs)));
        // A move would begin the search for the end again.
        boolean isEnding = seemsOver && termination.census().held() == 0;
        // Each change of owners has the hosts of a run that is recovering agree anew, and an idle run may be over.
        boolean isBadTime = awaitsVerdict
                || now.epoch().isIdle()
                || results.isWithholding()
                || (waitsForEveryNode(now) && (results.awaitsReplays() || scheduler.isImminent(nowNs)));
        boolean mayMove =
                !isEnding && (!isBadTime || drainFirst.isOverdue(nowNs)) && !(due && movedSinceCommit(now.execution()));
        boolean moving = mover.rebalance(now, mayMove, due, nowNs);
        if (due && !moving) {
            callForCheckpoints(now);
        }
    }

    /** The leader of a large cluster begins nothing then that involves every host. It would delay the verdict, and be overtaken by the recovery. */
    private boolean awaitsVerdict(EpochContext now) {
        return pool.isLarge() && pool.doubts().awaitsVerdict(now.epoch().owners(), nanoClock.getAsLong());
    }

    /** Any change of owners ends an epoch. */
    private static boolean movedSinceCommit(ExecutionState execution) {
        return execution.epoch() > execution.committed() + 1;
    }

    private void callForCheckpoints(EpochContext now) {
        LOG.log(Level.DEBUG, () -> "epoch " + now.epoch().number() + " calls for checkpoints");
        checkpointWanted = true;
        scheduler.called(nanoClock.getAsLong());
        broadcaster.announce(now.views(), now.epoch().number(), checkpointWanted);
    }

    /** A partial commit shows nothing of the run as a whole, so it can neither end the run nor find a stall. */
    private void commitSurvivors(EpochContext now) {
        if (now.epoch().hasFrailLayer(NodePool.disksOf(pool.hosts()))) {
            // Moving nothing abandons the epoch.
            proposer.decide(new RunCommand.Reassign(now.epoch().number(), List.of()));
            return;
        }
        LOG.log(
                Level.DEBUG,
                () -> now.epoch().describe(now.epoch().busyShares(pool.coresByNode())) + "; it is partial");
        scheduleAfter(now.epoch());
        proposeCommit(now, RunCommand.Verdict.MOVING);
    }

    private void commit(EpochContext now) {
        int epoch = now.epoch().number();

        if (termination.epoch() != epoch) {
            termination = termination.then(epoch, now.epoch().census());
            seemsOver = termination.streak() > (now.epoch().isIdle() ? 0 : 1);
            wasAtRest = seemsOver || now.epoch().isIdle();
            now.placement().tell(adviser -> adviser.hearSizes(now.epoch().byShard(Report.Usage::heapBytes)));
            Errors.survive(METERING, () -> meter.hearSizes(now.epoch().byShard(Report.Usage::heapBytes)));
            now.placement().tell(adviser -> adviser.hearQueues(now.epoch().byShard(Report.Usage::waitingBytes)));
            DoubleSummaryStatistics busy = now.epoch().busyShares(pool.coresByNode());

            LOG.log(Level.DEBUG, () -> now.epoch().describe(busy));
            scheduleAfter(now.epoch());
        }
        boolean endsAtOnce =
                termination.showsEndAlone(results.saved()) && !now.epoch().mayHaveValuesInFlight();
        RunCommand.Verdict verdict = endsAtOnce ? RunCommand.Verdict.ENDED : termination.verdict();
        if (verdict == RunCommand.Verdict.ENDED && results.maySaveWithheld(termination.census())) {
            verdict = RunCommand.Verdict.MOVING;
        }
        String fault = verdict == RunCommand.Verdict.ENDED ? termination.audit(results.saved()) : null;
        if (fault != null) {
            proposer.decide(new RunCommand.Fail(fault));
        } else {
            proposeCommit(now, verdict);
        }
    }

    private void scheduleAfter(OpenEpoch complete) {
        scheduler.completed(
                nanoClock.getAsLong(),
                complete.longestSnapshotNs(),
                complete.costNs(pool.coresByNode()),
                complete.busyShares(pool.coresByNode()).getMax());
    }

    private void proposeCommit(EpochContext now, RunCommand.Verdict verdict) {
        long ranMs = shelf.workMs(now.execution(), uncommittedNs());
        churn.committed();
        runningSinceNs = nanoClock.getAsLong();
        outage.end();
        homecoming.renewPatience();
        proposer.decide(new RunCommand.Commit(now.epoch().number(), now.epoch().layers(), verdict, ranMs));
    }

    private void abandon(ExecutionState execution, int checkpointEpoch) {
        if (execution.checkpointEpoch() == checkpointEpoch) {
            proposer.decide(new RunCommand.Reassign(execution.epoch(), List.of()));
        }
    }

    /** A host that has broken down is replaced once a view shows it that its shards have new incarnations. */
    private void restart(EpochContext now, int node, int epoch) {
        if (now.execution().shards().stream()
                .map(ShardRecord::owner)
                .anyMatch(owner -> owner.node() == node && owner.incarnation() <= epoch)) {
            if (!proposer.isDeciding()) {
                mover.restartOn(now, node);
            }
        } else if (now.isPlaced()) {
            broadcaster.remind(now.views(), node, Math.min(epoch, now.epoch().number()), checkpointWanted);
        }
    }

    private void awaitCheckpoint(EpochContext now, Report.CheckpointAway away) {
        if (!now.execution().isCurrent(away.shard(), away.incarnation())) {
            return;
        }
        long nowNs = nanoClock.getAsLong();
        List<Integer> holders = homecoming.holdersAwaited(
                now, Stream.of(now.execution().shards().get(away.shard()).checkpoint()));
        if (holders.isEmpty() && !away.isOverdue()) {
            return;
        }
        boolean givesUp = holders.isEmpty()
                ? shelf.givesUpOnLiveHolders(nowNs)
                : !isWorthWaiting(now) && !homecoming.areMoreComing(nowNs);
        await(BlockedReason.Lack.CHECKPOINT, holders);
        if (givesUp && mayRollBack(now, away.shard(), away.incarnation())) {
            goBack(now, holders.isEmpty() ? Shelf.Holders.SILENT : Shelf.Holders.AWAY);
        }
    }

    private void awaitInitialState(EpochContext now, Report.InitialStateAway away) {
        if (now.execution().isCurrent(away.shard(), away.incarnation())) {
            // Repair may have moved the blobs since they were submitted, so any node that is away may have them.
            await(BlockedReason.Lack.INITIAL_STATE, NodePool.disksOf(pool.away()));
        }
    }

    private void await(BlockedReason.Lack lack, Collection<Integer> disks) {
        runningSinceNs = nanoClock.getAsLong();
        outage.hear(lack, disks, runningSinceNs);
    }

    private void giveUpCheckpoint(EpochContext now, Report.CheckpointLost lost) {
        if (mayRollBack(now, lost.shard(), lost.incarnation())) {
            goBack(now, Shelf.Holders.GONE);
        }
    }

    private void giveUpResult(EpochContext now, Report.ResultLost lost) {
        if (mayRollBack(now, lost.shard(), lost.incarnation())) {
            rollBack(now, true, RunCommand.Shelving.NONE);
        }
    }

    private boolean mayRollBack(EpochContext now, int shard, int incarnation) {
        return !proposer.isDeciding()
                && !pool.admitted().isEmpty()
                && now.execution().isCurrent(shard, incarnation);
    }

    private void goBack(EpochContext now, Shelf.Holders holders) {
        rollBack(now, false, shelf.goBack(now, holders, nanoClock.getAsLong()));
    }

    private void follow(EpochContext now, RunCommand.Shelving shelving) {
        if (shelving.clears()) {
            // That abandons the epoch, after which the disks are told to drop the layers.
            proposer.decide(
                    new RunCommand.Reassign(now.epoch().number(), List.of(), false, false, List.of(), shelving));
        } else {
            rollBack(now, false, shelving);
        }
    }

    private void rollBack(EpochContext now, boolean afresh, RunCommand.Shelving shelving) {
        runningSinceNs = nanoClock.getAsLong();
        outage.end();
        homecoming.renewPatience();
        mover.rollBack(now, afresh, shelving);
    }
}
