package idem.engine.coordinator;

import idem.engine.placement.Lending;
import idem.engine.placement.Rebalancer;
import idem.engine.placement.ShardLoad;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Blobs;
import idem.engine.ports.Member;
import idem.engine.ports.Network;
import idem.engine.ports.TooFewCopiesException;
import idem.engine.protocol.Census;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Report;
import idem.engine.protocol.Withholding;
import idem.engine.run.Course;
import idem.engine.run.Holdup;
import idem.engine.run.Owner;
import idem.engine.run.Phase;
import idem.engine.run.Progress;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.ShardRecord;
import idem.engine.wire.RecordCodec;
import idem.verifier.outcome.Outcome;
import java.lang.System.Logger.Level;
import java.util.Collection;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Steers one run from the control group's leader: places shards, calls for checkpoints, commits them, saves results and
 * finds the end. It keeps nothing that the next leader can't learn again from the hosts' reports, and it acts only by
 * proposing commands, so two coordinators at once do no harm. It is thread-safe and never blocks.
 */
public final class Coordinator {
    private static final long REMINDER_GAP_NS = 400_000_000;
    private static final long SENDING_NS_PER_BYTE = 200;
    private static final long LONG_WITHHELD_NS = 20_000_000_000L;

    private static final System.Logger LOG = System.getLogger(Coordinator.class.getName());

    private final Network network;
    private final Blobs blobs;
    private final Function<RunCommand, CompletableFuture<?>> propose;
    private final LongSupplier nanoClock;

    private final Map<Integer, Report.Status> statuses = new HashMap<>();
    private final Map<Integer, Integer> coresByNode = new HashMap<>();
    private final Map<Integer, Long> remindedNs = new HashMap<>();

    private final Quarantine quarantine = new Quarantine();
    private final CheckpointScheduler scheduler;

    private final Handovers handovers;
    private final Lending lending;
    private final Standbys standbys;
    private final SaveReceipts receipts;
    private final ReplayGate gate;
    private final SavedNames savedNames = new SavedNames();
    private final OutcomeCollector outcomes = new OutcomeCollector();
    private final Outage outage = new Outage();
    private final Fillings fillings = new Fillings();
    private List<Member> live = List.of();
    private List<Member> suspected = List.of();

    /** Since the last commit, or the last wait for nodes that were away. */
    private long runningSinceNs;

    /** When {@link #holdup} last found no result withheld. */
    private long savingNs;

    private int liveCores;
    private @Nullable Known known;
    private TerminationDetector termination = TerminationDetector.UNKNOWN;

    private Function<String, CompletableFuture<?>> outOfMemory;
    private boolean checkpointWanted;
    private boolean deciding;
    /** Whether the last epoch suggests that the run is over, which only further ones can confirm. */
    private boolean seemsOver;

    /** The latest state, and what is derived from it for as long as its epoch is open. */
    private record Known(RunState state, OpenEpoch epoch, Views views, int[] nodes, Rebalancer rebalancer) {}

    /** Makes a coordinator whose {@code propose} completes once the command is applied here, or is given up on. */
    public Coordinator(
            Network network, Blobs blobs, Function<RunCommand, CompletableFuture<?>> propose, LongSupplier nanoClock) {
        this.network = network;
        this.blobs = blobs;
        this.propose = propose;
        this.nanoClock = nanoClock;
        outOfMemory = why -> propose.apply(new RunCommand.Fail(why));
        handovers = new Handovers(network);
        receipts = new SaveReceipts(network);
        long nowNs = nanoClock.getAsLong();
        gate = new ReplayGate(network, nowNs);
        standbys = new Standbys(network, nowNs);
        scheduler = new CheckpointScheduler(nowNs);
        lending = new Lending(nowNs);
        runningSinceNs = nowNs;
        savingNs = nowNs;
    }

    /** Has {@code action} told why, instead of the run being failed, when no placement has room for it. Other runs may be to blame. */
    public synchronized void whenOutOfMemory(Function<String, CompletableFuture<?>> action) {
        outOfMemory = action;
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
        receipts.see(state.results());
        if (state.phase() != Phase.RUNNING) {
            known = null;
            return;
        }

        if (known != null && absent.size() != suspected.size()) {
            known.rebalancer.hearOfFault(nanoClock.getAsLong());
        }
        suspected = absent;
        if (!members.equals(live)) {
            live = List.copyOf(members);
            coresByNode.clear();
            live.forEach(member -> coresByNode.put(member.node(), member.cores()));
            liveCores = live.stream().mapToInt(Member::cores).sum();
            statuses.keySet().retainAll(coresByNode.keySet());
            remindedNs.keySet().retainAll(coresByNode.keySet());
        }
        Course course = state.course();
        if (known == null || course.epoch() > known.epoch.number()) {
            // A new leader guesses that the hosts are up to date, since the whole view is large.
            int previous = known == null ? course.epoch() : known.epoch.number();
            Rebalancer rebalancer = known == null
                    ? new Rebalancer(state.line(), course.shards().size(), live, nanoClock.getAsLong())
                    : known.rebalancer;
            if (course.committed() != termination.epoch()) {
                // An epoch that was counted may have ended in a rollback, after which the same counts prove nothing.
                termination = TerminationDetector.UNKNOWN;
            }
            var views = new Views(state, live, !away().isEmpty());
            known = new Known(state, new OpenEpoch(course), views, course.nodes(), rebalancer);
            checkpointWanted = false;
            gate.see(course);
            announce(known, previous);
        }
        decide(known);
        lending.plan(admitted(), nanoClock.getAsLong())
                .forEach((node, shares) -> network.toHost(node, new Direction.Lend(shares).toPacket()));
    }

    public synchronized void receive(int node, byte[] packet) {
        if (known == null) {
            return;
        }
        switch (Report.CODEC.decode(packet)) {
            case Report.Status status -> hear(known, node, status);
            case Report.Published published -> saveIfInOrder(known, node, published);
            case Report.Standbys report -> standbys.hear(node, report, known.state.course());
            case Report.Prefetched prefetched -> handovers.hear(node, prefetched, nanoClock.getAsLong());
            case Report.Ended ended -> outcomes.hear(ended);
            case Report.CheckpointLost lost -> startAfresh(known, lost.shard(), lost.incarnation());
            case Report.CheckpointAway away -> awaitCheckpoint(known, away);
            case Report.InitialStateAway away -> awaitInitialState(known, away);
            case Report.OutOfMemory full -> dealAgain(known, node, full);
            case Report.Failed failed when failed.forMemory() -> attempt(() -> outOfMemory.apply(failed.why()));
            case Report.Failed failed -> attempt(() -> propose.apply(new RunCommand.Fail(failed.why())));
        }
    }

    /**
     * Hears which nodes are accused, and has successors fetch their shards while the verdict is awaited. If they are too
     * many for a rack, the cluster is probably overloaded, and must not be given more to do.
     */
    public synchronized void accused(Set<Integer> nodes) {
        if (known == null
                || nodes.size() > Math.ceilDiv(live.size(), 4)
                || Collections.disjoint(nodes, known.epoch.owners())) {
            return;
        }
        List<Member> trusted = admitted().stream()
                .filter(member -> !nodes.contains(member.node()))
                .toList();
        if (!trusted.isEmpty()) {
            Course course = known.state.course();
            standbys.prepare(known.rebalancer.house(known.nodes, trusted, standbys.successors(course)), course);
        }
    }

    public synchronized Progress progress() {
        return statuses.values().stream().map(Report.Status::progress).reduce(Progress.NONE, Progress::plus);
    }

    public synchronized Optional<Holdup> holdup() {
        long nowNs = nanoClock.getAsLong();
        savingNs = gate.isWithholding() ? savingNs : nowNs;
        return outage.holdup(() -> disksOf(away()), nowNs)
                .or(() -> nowNs - savingNs > LONG_WITHHELD_NS
                        ? Optional.of(new Holdup(Holdup.Lack.AGREEMENT, List.of()))
                        : Optional.empty());
    }

    private void hear(Known now, int node, Report.Status status) {
        statuses.put(node, status);
        now.epoch.hear(node, status, network);
        gate.hear(node, status, now.epoch.owners(), receipts.saved().size());
        lending.hear(node, status.lendableNs(), status.borrowedNs(), status.loads());
        now.rebalancer.hear(node, status.backlogLimitBytes(), status.loads(), nanoClock.getAsLong());
        status.loads().stream()
                .map(ShardLoad::shard)
                .filter(shard -> now.nodes[shard] == node)
                .forEach(handovers::hearRunning);
        int epoch = now.epoch.number();
        if (status.epoch() == epoch && status.checkpointing() && !checkpointWanted) {
            // An earlier leader called for them.
            callForCheckpoints(now);
        } else if (status.epoch() < epoch || (status.epoch() == epoch && checkpointWanted && !status.checkpointing())) {
            remind(now, node, status.epoch());
        } else if (status.epoch() == epoch && !checkpointWanted) {
            scheduler.heard(nanoClock.getAsLong(), node, status.exposure().replayNs(coresAfterLosing(node)));
            if (status.exposure().ahead()) {
                scheduler.heardAhead(node);
            }
        }
        if (now.epoch.isComplete()) {
            decide(now);
        }
    }

    /** A lone node must replay its own shards, once it is back. */
    private int coresAfterLosing(int node) {
        int own = coresByNode.getOrDefault(node, 1);
        return liveCores > own ? liveCores - own : own;
    }

    /** A report that crossed an announcement looks stale too, and answering each would swamp a leader that is behind. */
    private void remind(Known now, int node, int since) {
        long nowNs = nanoClock.getAsLong();
        Long lastNs = remindedNs.get(node);
        if (lastNs == null || nowNs - lastNs >= REMINDER_GAP_NS) {
            remindedNs.put(node, nowNs);
            tell(now, node, since);
        }
    }

    private void decide(Known now) {
        if (deciding || admitted().isEmpty()) {
            return;
        }
        Course course = now.state.course();
        boolean lost = hasOwnersOutside(now, live);
        if (!lost) {
            quarantine.judge(statuses, now.epoch.owners(), nanoClock.getAsLong());
        }
        if (now.epoch.owners().contains(Owner.NOBODY.node())) {
            move(
                    course,
                    movesOf(
                            now.rebalancer.start(admitted(), now.state.packs().hashCode()),
                            RunCommand.Cause.PLACEMENT));
        } else if (lost) {
            long nowNs = nanoClock.getAsLong();
            scheduler.lost(nowNs);
            lending.hurry(nowNs);
            handovers.abandon();
            evacuate(now);
        } else if (hasOwnersOutside(now, admitted())) {
            evacuate(now);
        } else if (course.ended()) {
            if (outcomes.parts() < course.shards().size()) {
                outcomes.ask(course.shards(), network, nanoClock.getAsLong());
            } else {
                Outcome outcome = outcomes.outcome();
                attempt(() -> blobs.putLasting(RecordCodec.of(Outcome.class).encode(outcome))
                        .handle((blob, failure) -> blob != null
                                ? RunCommand.finish(outcome, blob)
                                : new RunCommand.Fail("the outcome could not be stored: " + failure.getMessage()))
                        .thenCompose(command -> propose.apply(command)));
            }
        } else if (now.epoch.isComplete()) {
            commit(now);
        } else {
            nameSuccessors(now);
            if (!checkpointWanted) {
                moveOrCall(now);
            }
        }
    }

    /** Finds new owners for the shards of the nodes that are lost or set aside. */
    private void evacuate(Known now) {
        Course course = now.state.course();
        move(
                course,
                now.rebalancer.house(now.nodes, admitted(), standbys.successors(course)).entrySet().stream()
                        .map(home -> new RunCommand.Move(
                                home.getKey(),
                                home.getValue(),
                                coresByNode.containsKey(now.nodes[home.getKey()])
                                        ? RunCommand.Cause.PLACEMENT
                                        : RunCommand.Cause.LOST_NODE))
                        .toList());
    }

    private void nameSuccessors(Known now) {
        long nowNs = nanoClock.getAsLong();
        Set<Integer> shards = standbys.due(nowNs);
        if (!shards.isEmpty()) {
            Course course = now.state.course();
            standbys.name(
                    now.rebalancer.successors(now.nodes, admitted(), shards, standbys.successors(course)),
                    course,
                    nowNs);
        }
    }

    /** Shards move only between a commit and the next call, so no move costs a checkpoint. */
    private void moveOrCall(Known now) {
        long nowNs = nanoClock.getAsLong();
        Course course = now.state.course();
        boolean due = seemsOver || now.epoch.isUrgent() || scheduler.isDue(nowNs);
        if (handovers.areUnderWay()) {
            handovers.review(course, admitted().stream().map(Member::node).collect(Collectors.toSet()), nowNs);
        } else if (handovers.haveSettled() && !gate.isWithholding() && !(due && movedSinceCommit(course))) {
            handovers.begin(
                    movesOf(now.rebalancer.improve(now.nodes, admitted(), nowNs), RunCommand.Cause.PLACEMENT),
                    course,
                    nowNs);
        }
        List<RunCommand.Move> ready = handovers.due(nowNs);
        if (!ready.isEmpty()) {
            move(course, ready);

        } else if (!handovers.areImminent(nowNs) && due) {
            callForCheckpoints(now);
        }
    }

    /** Any change of owners ends an epoch. */
    private static boolean movedSinceCommit(Course course) {
        return course.epoch() > course.committed() + 1;
    }

    private List<Member> admitted() {
        return quarantine.admitted(live, nanoClock.getAsLong());
    }

    /** Lists the nodes that can't be given shards now, but may be later. */
    private List<Member> away() {
        Set<Member> admitted = Set.copyOf(admitted());
        return Stream.concat(suspected.stream(), live.stream().filter(member -> !admitted.contains(member)))
                .toList();
    }

    private static Set<Integer> disksOf(List<Member> members) {
        return members.stream().map(Member::disk).collect(Collectors.toSet());
    }

    private static boolean hasOwnersOutside(Known now, List<Member> members) {
        Set<Integer> outside = new HashSet<>(now.epoch.owners());
        members.forEach(member -> outside.remove(member.node()));
        return !outside.isEmpty();
    }

    private void callForCheckpoints(Known now) {
        LOG.log(Level.DEBUG, () -> "epoch " + now.epoch.number() + " calls for checkpoints");
        checkpointWanted = true;
        scheduler.called(nanoClock.getAsLong());
        announce(now, now.epoch.number());
    }

    private void commit(Known now) {
        int epoch = now.epoch.number();
        List<Report.Checkpoint> checkpoints = now.epoch.checkpoints();
        if (termination.epoch() != epoch) {
            termination = termination.then(epoch, now.epoch.census());
            seemsOver = termination.streak() > (now.epoch.isIdle() ? 0 : 1);
            now.rebalancer.hearSizes(now.epoch.byShard(Report.Usage::heapBytes));
            now.rebalancer.hearQueues(now.epoch.byShard(Report.Usage::waitingBytes));
            DoubleSummaryStatistics busy = now.epoch.busyShares(coresByNode);

            LOG.log(Level.DEBUG, () -> now.epoch.describe(busy));
            scheduler.completed(nanoClock.getAsLong(), now.epoch.longestSnapshotNs(), busy.getMax());
        }
        RunCommand.Verdict verdict = termination.verdict();
        if (verdict == RunCommand.Verdict.ENDED && maySaveWithheld(termination.census())) {
            verdict = RunCommand.Verdict.MOVING;
        }
        String fault = verdict == RunCommand.Verdict.ENDED ? termination.audit(receipts.saved()) : null;
        RunCommand command = fault != null
                ? new RunCommand.Fail(fault)
                : new RunCommand.Commit(
                        epoch,
                        checkpoints.stream().map(Report.Checkpoint::layer).toList(),
                        verdict,
                        (nanoClock.getAsLong() - runningSinceNs) / 1_000_000);
        runningSinceNs = nanoClock.getAsLong();
        outage.end();
        attempt(() -> propose.apply(command));
    }

    /** At the end, the census itself shows whether replays have caught up. If they have not, the audit fails the run. */
    private boolean maySaveWithheld(Census census) {
        Withholding withheld = census.withheld();
        int saved = receipts.saved().size();
        if (withheld.count() == 0) {
            return false;
        }
        if (withheld.savedThen() != saved) {
            return true;
        }
        if (census.imbalance() == 0
                && census.doubts() == 0
                && census.published().count() == saved + withheld.count()) {
            gate.open();
        }
        return gate.isOpen();
    }

    private void awaitCheckpoint(Known now, Report.CheckpointAway away) {
        ShardRecord shard = now.state.course().shards().get(away.shard());
        if (shard.owner().incarnation() != away.incarnation()) {
            return;
        }
        await(
                Holdup.Lack.CHECKPOINT,
                shard.checkpoint().stream()
                        .flatMap(layer -> layer.blob().holders().stream())
                        .toList());
        if (outage.favoursStartingAfresh(now.state.course())) {
            startAfresh(now, away.shard(), away.incarnation());
        }
    }

    private void awaitInitialState(Known now, Report.InitialStateAway away) {
        if (now.state.course().isCurrent(away.shard(), away.incarnation())) {
            // Repair may have moved the blobs since they were submitted, so any node that is away may have them.
            await(Holdup.Lack.INITIAL_STATE, disksOf(away()));
        }
    }

    private void await(Holdup.Lack lack, Collection<Integer> disks) {
        runningSinceNs = nanoClock.getAsLong();
        outage.hear(lack, disks, runningSinceNs);
    }

    private void startAfresh(Known now, int shard, int incarnation) {
        if (!admitted().isEmpty() && now.state.course().isCurrent(shard, incarnation)) {
            move(now.state.course(), movesOf(now.rebalancer.deal(admitted()), RunCommand.Cause.LOST_CHECKPOINT));
        }
    }

    /**
     * A run that fills a node fails only where it would have, had no shard ever moved and no node been away, or when deals
     * don't help. A report counts though its shards have moved since: a full node is often suspected before it can tell.
     */
    private void dealAgain(Known now, int node, Report.OutOfMemory full) {
        Course course = now.state.course();
        boolean current = course.shards().stream()
                .map(ShardRecord::owner)
                .anyMatch(owner -> owner.node() == node && owner.incarnation() <= full.epoch());
        byte[] answer = new Direction.DealtAgain(full.epoch()).toPacket();
        if (!current && fillings.isAnswered(full.epoch())) {
            network.toHost(node, answer);
            return;
        }
        if (deciding || admitted().isEmpty()) {
            return;
        }
        List<Member> all = Stream.concat(live.stream(), suspected.stream()).toList();
        boolean partedAmongAll = now.rebalancer.wouldPart(full.shards(), all);
        boolean partedNow = (current || partedAmongAll) && now.rebalancer.wouldPart(full.shards(), admitted());
        Set<Integer> disks = disksOf(all.stream()
                .filter(member -> member.node() == node || member.former() == node)
                .toList());
        if (partedNow && fillings.allowsDeal(course, disks, disksOf(away()))) {
            network.toHost(node, answer);
            handovers.abandon();
            move(course, movesOf(now.rebalancer.deal(admitted()), RunCommand.Cause.PLACEMENT));
        } else if (partedNow || !partedAmongAll) {
            attempt(() -> outOfMemory.apply(full.why()));
        } else if (current) {
            // The host repeats its report until they are back, or have been removed.
            await(Holdup.Lack.ROOM, disksOf(away()));
        }
    }

    private static List<RunCommand.Move> movesOf(Map<Integer, Integer> nodesByShard, RunCommand.Cause cause) {
        return nodesByShard.entrySet().stream()
                .map(move -> new RunCommand.Move(move.getKey(), move.getValue(), cause))
                .toList();
    }

    private void move(Course course, List<RunCommand.Move> moves) {
        var command = new RunCommand.Reassign(course.epoch(), moves);
        LOG.log(
                Level.DEBUG,
                () -> "epoch " + course.epoch() + " moves " + moves.size() + " shards: " + command.cause());
        attempt(() -> propose.apply(command));
    }

    private void saveIfInOrder(Known now, int node, Report.Published published) {
        // Until this coordinator has seen an incarnation begin, it may not know all that the earlier ones saved.
        // A report that gets no answer is sent again, with its patterns.
        if (!savedNames.learn(published.ordinals()) || published.incarnation() > now.epoch.number()) {
            return;
        }
        savedNames
                .usurper(published.ordinals(), receipts.saved())
                .map(name -> new RunCommand.Fail("a replay published " + name
                        + " in place of one of the results that were" + " saved" + RunState.EITHER_IS_WRONG))
                .ifPresentOrElse(
                        fail -> attempt(() -> propose.apply(fail)), () -> saveIfAdmitted(now, node, published));
    }

    private void saveIfAdmitted(Known now, int node, Report.Published published) {
        if (!now.state.course().isCurrent(published.shard(), published.incarnation())) {
            return;
        }
        if (gate.admits(node, published, receipts.saved())) {
            save(node, published, () -> receipts.applied(node, published));
            return;
        }
        Report.Published repeats = gate.repeats(published);
        if (!repeats.results().isEmpty()) {
            save(node, repeats, () -> {});
        }
    }

    private void save(int node, Report.Published published, Runnable whenApplied) {
        var command = new RunCommand.Save(
                published.shard(), published.incarnation(), published.results(), published.traces());
        var _ = propose.apply(command).whenComplete((_, failure) -> {
            List<BlobRef> lacking = TooFewCopiesException.blobsOf(failure);
            if (failure == null) {
                synchronized (this) {
                    whenApplied.run();
                }
            } else if (!lacking.isEmpty()) {
                network.toHost(
                        node, new Direction.StoreAgain(published.shard(), published.incarnation(), lacking).toPacket());
            }
        });
    }

    /** Makes one decision at a time. One that fails is made again from newer facts, or prompted again by a host. */
    private void attempt(Supplier<CompletableFuture<?>> decision) {
        if (!deciding) {
            deciding = true;
            var _ = decision.get().whenComplete((_, _) -> {
                synchronized (this) {
                    deciding = false;
                }
            });
        }
    }

    /** Tells every host, on the guess that it heard the last announcement. One that didn't will report so. */
    private void announce(Known now, int lastAnnounced) {
        live.forEach(member -> tell(now, member.node(), lastAnnounced));
    }

    /** A large view may be queued for long behind those for all the other hosts, and must not be repeated meanwhile. */
    private void tell(Known now, int node, int since) {
        byte[] packet = now.views.forHost(node, since, checkpointWanted).toPacket();
        long sendingNs = SENDING_NS_PER_BYTE * packet.length * live.size();
        if (sendingNs > REMINDER_GAP_NS) {
            remindedNs.put(node, nanoClock.getAsLong() + sendingNs);
        }
        network.toHost(node, packet);
    }
}
