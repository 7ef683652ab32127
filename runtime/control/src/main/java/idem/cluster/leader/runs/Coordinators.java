package idem.cluster.leader.runs;

import idem.cluster.leader.Term;
import idem.cluster.leader.copies.LayerLocations;
import idem.cluster.leader.copies.RejectedBlobs;
import idem.cluster.leader.copies.ReplicationCheck;
import idem.cluster.leader.nodes.Readiness;
import idem.cluster.leader.nodes.SparedVoters;
import idem.cluster.leader.queue.RunQueue;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NodeState;
import idem.cluster.ledger.OversizedEntryException;
import idem.cluster.ledger.Roster;
import idem.cluster.ledger.RunRecord;
import idem.cluster.ledger.Twins;
import idem.cluster.protocol.RunShare;
import idem.cluster.speed.Ratings;
import idem.cluster.time.Loop;
import idem.cluster.transport.Address;
import idem.cluster.transport.RunTag;
import idem.cluster.twin.Confirmation;
import idem.cluster.twin.Sides;
import idem.engine.coordinator.Coordinator;
import idem.engine.coordinator.SpotChecks;
import idem.engine.errors.Errors;
import idem.engine.errors.Tries;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Member;
import idem.engine.ports.TooFewCopiesException;
import idem.engine.run.BlockedReason;
import idem.engine.run.Progress;
import idem.engine.run.ResultList;
import idem.engine.run.RunCommand;
import idem.engine.run.SavedResult;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a coordinator for each run that has left the queue, on a loop of their own. Placing thousands of shards can take a cold leader
 * seconds, during which it must go on answering clients and the other voters.
 */
public final class Coordinators {
    /** An update looks at every node, so a large cluster gets fewer of those that bring no news. */
    private static final int NODES_PER_MS = 10;

    /** They are spaced by the clock, so on a leader that is short of core they would leave the reports next to nothing. */
    private static final int GAPS_WHILE_BEHIND = 10;

    /** Some node of a large cluster always has a new speed or stolen time. Those only weigh on placement, and may be so old. */
    private static final long MEASURES_AGE_NS_PER_NODE = 2_000_000;

    /** So often may a coordinator run out of memory while it gathers an outcome. Once may be another run's fault. */
    private static final int MOST_STARVATIONS = 3;

    private static final int MOST_NAMED = 12;

    private static final Logger LOG = LoggerFactory.getLogger(Coordinators.class);

    private record Facts(
            Ledger ledger, Readiness.Nodes nodes, List<Address> voters, Map<Long, RunShare> shares, long nowMs) {
        Roster roster() {
            return nodes.roster();
        }
    }

    private record Tagged(
            long tag, Coordinator coordinator, @Nullable Confirmation confirmation) {}

    private record PoolKey(boolean isTwin, String build) {}

    /** The nodes as the ordinary runs of one build see them, or as its twins do. */
    private record Pool(List<Member> live, List<Member> suspected, List<Member> bystanders) {
        Optional<String> waitForShrinking() {
            return !live.isEmpty() && live.stream().allMatch(Member::spared)
                    ? Optional.of(
                            "only voters are in service, and those of a large cluster run no shards; it waits for other nodes,"
                                    + " and goes on with the voters if none is back within a minute")
                    : Optional.empty();
        }

        /** Leaves a run the nodes that are allotted to it, and those that still have its shards. */
        Pool narrowedTo(RunShare share, RunRecord run) {
            if (share.disks().isEmpty()) {
                return this;
            }
            Set<Integer> owners =
                    IntStream.of(run.state().execution().nodes()).boxed().collect(Collectors.toSet());
            Predicate<Member> isOwn = member -> share.includes(member.disk()) || owners.contains(member.node());
            return new Pool(
                    live.stream().filter(isOwn).toList(),
                    suspected.stream().filter(isOwn).toList(),
                    Stream.concat(bystanders.stream(), live.stream().filter(isOwn.negate()))
                            .toList());
        }
    }

    /** The pools, and the workers whose servers are well, as they were at some time. They stand while their {@code basis} does. */
    private record Pools(List<Object> basis, long atNs, Map<PoolKey, Pool> byKey, Set<Integer> attached) {}

    private final Term term;
    private final ReplicationCheck replicationCheck;
    private final LayerLocations layers;
    private final RunQueue queue;
    private final RunPorts ports;
    private final Loop loop;

    /** What the loop has yet to look at. Only the latest matters. */
    private final AtomicReference<@Nullable Facts> pending = new AtomicReference<>();

    /** The same for the accused, who change every few milliseconds while a cut is being found. */
    private final AtomicReference<@Nullable Set<Integer>> pendingAccused = new AtomicReference<>();

    private final Map<Long, Progress> progress = new ConcurrentHashMap<>();
    private final Map<Long, String> holdups = new ConcurrentHashMap<>();
    private final Set<Long> lackingRoom = ConcurrentHashMap.newKeySet();
    private final ReportQueue reports = new ReportQueue(this::execute, this::deliver);
    private final RejectedBlobs rejectedBlobs = new RejectedBlobs();
    private final RingTurns turns = new RingTurns();
    private final Map<Long, Tagged> byRun = new HashMap<>();
    private final Map<Long, Long> awaitingSinceMs = new HashMap<>();
    private final Set<Long> stopping = new HashSet<>();
    private final Map<Long, Integer> starvations = new HashMap<>();
    private final Map<Long, Tries> tries = new HashMap<>();
    private Pools pools = new Pools(List.of(), 0, Map.of(), Set.of());
    private long updatedVersion;
    private Ratings updatedRatings = Ratings.NONE;
    private long updatedAtMs;
    private volatile boolean closed;

    public Coordinators(
            Term term,
            ReplicationCheck replicationCheck,
            LayerLocations layers,
            RunQueue queue,
            RunPorts ports,
            Loop loop) {
        this.queue = queue;
        this.replicationCheck = replicationCheck;
        this.layers = layers;
        this.loop = loop;
        this.term = term;
        this.ports = ports;
    }

    public void tick(
            Ledger ledger, Readiness.Nodes nodes, List<Address> voters, Map<Long, RunShare> shares, long nowMs) {
        Ratings ratings = ports.ratings();
        long gapMs =
                (reports.isBehind() ? GAPS_WHILE_BEHIND : 1L) * ledger.roster().members() / NODES_PER_MS;
        if (ledger.version() == updatedVersion
                && ratings.hasVerdictsOf(updatedRatings)
                && nowMs - updatedAtMs < gapMs) {
            return;
        }
        updatedVersion = ledger.version();
        updatedRatings = ratings;
        updatedAtMs = nowMs;
        if (pending.getAndSet(new Facts(ledger, nodes, voters, shares, nowMs)) == null) {
            execute(() -> update(Objects.requireNonNull(pending.getAndSet(null))));
        }
    }

    /** May be called from any thread. */
    public void receive(long runTag, int fromNode, byte[] packet) {
        reports.add(new ReportQueue.Packet(runTag, fromNode, packet));
    }

    private void deliver(ReportQueue.Packet packet) {
        long run = RunTag.numberIn(packet.runTag());
        Tagged tagged = byRun.get(run);
        if (tagged != null && tagged.tag() == packet.runTag()) {
            guarded(run, () -> tagged.coordinator().receive(packet.fromNode(), packet.bytes()));
        }
    }

    /** May be called from any thread. */
    public void fail(long runTag, String why) {
        long run = RunTag.numberIn(runTag);
        execute(() -> {
            Tagged tagged = byRun.get(run);
            if (tagged != null && tagged.tag() == runTag) {
                var _ = failPlan(run, why);
            }
        });
    }

    /** May be called from any thread. */
    public void accused(Set<Integer> nodes) {
        if (pendingAccused.getAndSet(nodes) == null) {
            execute(() -> warnOf(Objects.requireNonNull(pendingAccused.getAndSet(null))));
        }
    }

    private void warnOf(Set<Integer> accused) {
        List.copyOf(byRun.entrySet())
                .forEach(run ->
                        guarded(run.getKey(), () -> run.getValue().coordinator().accused(accused)));
    }

    /** May be called from any thread. */
    public List<Integer> slowNodes() {
        return ports.ratings().slow().stream().sorted().toList();
    }

    Progress progress(long run) {
        return progress.getOrDefault(run, Progress.NONE);
    }

    /** Says which nodes a run is waiting for, and why, or is empty. */
    String blockedReason(long run) {
        return holdups.getOrDefault(run, "");
    }

    /** Says whether a run has filled the nodes that it may use. May be called from any thread. */
    public boolean lacksRoom(long runTag) {
        return lackingRoom.contains(runTag);
    }

    public void close() {
        closed = true;
    }

    private void execute(Runnable task) {
        loop.execute(() -> {
            if (!closed) {
                task.run();
            }
        });
    }

    private void update(Facts facts) {
        Ledger ledger = facts.ledger();
        byRun.entrySet()
                .removeIf(entry -> ledger.run(entry.getKey())
                        .filter(run -> run.isAdmitted()
                                && run.tag() == entry.getValue().tag())
                        .isEmpty());
        progress.keySet().retainAll(byRun.keySet());
        holdups.keySet().retainAll(byRun.keySet());
        lackingRoom.removeIf(tag -> !byRun.containsKey(RunTag.numberIn(tag)));
        awaitingSinceMs
                .keySet()
                .removeIf(run -> byRun.containsKey(run)
                        || ledger.run(run).filter(RunRecord::isAdmitted).isEmpty());
        tries.keySet()
                .removeIf(run -> ledger.run(run).filter(RunRecord::isAdmitted).isEmpty());
        tries.forEach((run, own) ->
                own.see(ledger.run(run).orElseThrow().state().execution().committed()));
        turns.retain(byRun.keySet());
        rejectedBlobs.retain(byRun.keySet());
        List<RunRecord> running = ledger.running();
        if (running.isEmpty()) {
            return;
        }
        Pools latest = poolsFor(facts);
        Function<RunRecord, Pool> poolOf = run -> latest.byKey()
                .computeIfAbsent(new PoolKey(run.isTwin(), run.origin().build()), _ -> poolOf(run, facts));
        for (RunRecord run : running) {
            if (run.isQueued() || awaitsNodes(run, facts)) {
                continue;
            }
            Pool whole = poolOf.apply(run);
            int lacking = run.state().execution().mostOwners() - whole.live().size();
            Pool pool = new Pool(whole.live(), withVacancies(whole.suspected(), lacking, facts), whole.bystanders())
                    .narrowedTo(facts.shares().getOrDefault(run.id(), RunShare.ALL), run);
            guarded(run.id(), () -> {
                Tagged tagged = byRun.computeIfAbsent(run.id(), _ -> create(run));
                if (tagged != null) {
                    Coordinator coordinator = tagged.coordinator();
                    coordinator.setScale(ledger.roster().scale());
                    coordinator.alarmed(ports.ratings().alarmed());
                    coordinator.setWorkersWithWellServers(latest.attached());
                    coordinator.setBystanders(pool.bystanders());
                    coordinator.setCommitAwaited(queue.awaitsCommit(run.id()));
                    coordinator.update(run.coordinatedState(), pool.live(), pool.suspected());
                    Errors.survive("the metering of a run", () -> queue.hear(run.tag(), coordinator.sampleUsage()));
                    Optional<String> unconfirmed = confirm(run, tagged, poolOf, ledger);
                    Optional<BlockedReason> blocked = coordinator.blockedReason();
                    noteRoom(run.tag(), blocked);
                    Errors.survive(
                            "the count of a run's progress", () -> progress.put(run.id(), coordinator.progress()));
                    note(
                            run.id(),
                            queue.limit()
                                    .objectionToSaving()
                                    .or(pool::waitForShrinking)
                                    .or(() -> blocked.map(blockedReason -> describe(blockedReason, ledger.roster())))
                                    .or(() -> rejectedBlobs.explain(run.id(), ledger.roster()))
                                    .or(() -> unconfirmed)
                                    .orElse(""));
                }
            });
        }
    }

    /** A run that began without the nodes which are getting ready would soon have to move to them. */
    private boolean awaitsNodes(RunRecord run, Facts facts) {
        return facts.nodes().awaitsNodes()
                && !byRun.containsKey(run.id())
                && run.state().execution().mostOwners() == 0
                && facts.nowMs() - awaitingSinceMs.computeIfAbsent(run.id(), _ -> facts.nowMs())
                        < Readiness.PATIENCE_MS;
    }

    private Pools poolsFor(Facts facts) {
        Roster roster = facts.roster();
        List<Object> basis = List.of(roster, facts.voters(), ports.ratings().slow());
        long nowNs = loop.nanoTime();
        if (!basis.equals(pools.basis())
                || nowNs - pools.atNs()
                        >= MEASURES_AGE_NS_PER_NODE * roster.disks().size()) {
            pools = new Pools(basis, nowNs, new HashMap<>(), workersWithWellServers(roster));
        }
        return pools;
    }

    /** Nodes of other builds count as away, so a run that does not fit the rest waits for the {@link idem.cluster.leader.builds.RunRewirer}, instead of failing. */
    private Pool poolOf(RunRecord run, Facts facts) {
        var sides = new Sides(facts.roster().disks());
        String build = run.origin().buildId();
        Predicate<NodeRecord> onSide = node -> !node.standing().isRetired() && sides.isOnSideOf(run, node);
        Predicate<NodeRecord> usable =
                onSide.and(node -> node.isLive() && node.who().build().equals(build));
        boolean sparesVoters = SparedVoters.inRunOn(usable, facts.roster(), facts.voters());
        return new Pool(
                members(facts, usable, sparesVoters),
                members(facts, onSide.and(usable.negate()), sparesVoters),
                members(facts, usable.negate().and(NodeRecord::isLive), sparesVoters));
    }

    private Set<Integer> workersWithWellServers(Roster roster) {
        Set<Integer> slow = ports.ratings().slow();
        return roster.disks().stream()
                .filter(server -> !server.computes() && server.stays() && !slow.contains(server.node()))
                .flatMap(server -> server.workerAmong(roster.disks()).stream())
                .filter(worker -> !worker.draining())
                .map(NodeRecord::node)
                .collect(Collectors.toSet());
    }

    private void noteRoom(long tag, Optional<BlockedReason> blocked) {
        if (blocked.isPresent() && blocked.get().lack() == BlockedReason.Lack.ROOM) {
            lackingRoom.add(tag);
        } else {
            lackingRoom.remove(tag);
        }
    }

    /** Compares a run with its twin, if it is to have one, or says why that can't be done. */
    private Optional<String> confirm(RunRecord run, Tagged own, Function<RunRecord, Pool> poolOf, Ledger ledger) {
        if (own.confirmation() == null) {
            return Optional.empty();
        }
        RunRecord twin = Twins.partnerOf(run, ledger.runs()).orElse(null);
        if (twin == null) {
            return Optional.of(
                    "it saves nothing until its twin is submitted; if no command is doing that, repeat the submission with --twin-of "
                            + run.id());
        }
        Tagged other = byRun.get(twin.id());
        if (other != null) {
            own.confirmation()
                    .review(
                            new Confirmation.Side(run, own.coordinator()),
                            new Confirmation.Side(twin, other.coordinator()),
                            ledger.roster(),
                            loop.nanoTime())
                    .ifPresent(why -> stop(run, why));
        }
        return poolOf.apply(twin).live().isEmpty()
                ? Optional.of("it saves nothing until its twin, run " + twin.id()
                        + ", has a live node that was started with --twin")
                : Optional.empty();
    }

    /**
     * Adds a stand-in for each further node that a run is {@code lacking} of those that it once had, if workers have been
     * forgotten. Others may be rented in their place, so a run that does not fit the rest waits for that, instead of failing.
     */
    private List<Member> withVacancies(List<Member> suspected, int lacking, Facts facts) {
        if (lacking <= suspected.size()) {
            return suspected;
        }
        Stream<Member> vacancies =
                members(facts, node -> node.standing() == NodeState.FORGOTTEN && !node.isServer(), false).stream()
                        .limit(1)
                        .flatMap(like -> IntStream.range(0, lacking - suspected.size())
                                .mapToObj(index -> Member.vacancy(index, like.cores())));
        return Stream.concat(suspected.stream(), vacancies).toList();
    }

    private List<Member> members(Facts facts, Predicate<NodeRecord> which, boolean sparesVoters) {
        Ratings ratings = ports.ratings();
        return facts.roster().disks().stream()
                .filter(which)
                .map(node -> new Member(
                        node.node(),
                        node.former(),
                        node.disk(),
                        node.who().cores(),
                        facts.voters().contains(node.address().node()),
                        node.draining(),
                        ratings.speedOf(node.node()),
                        ratings.slow().contains(node.node())))
                .map(member -> member.sparedIfItVotes(sparesVoters))
                .toList();
    }

    private void note(long run, String blockedReason) {
        if (!blockedReason.equals(holdups.put(run, blockedReason)) && !blockedReason.isEmpty()) {
            LOG.warn("run {}: {}", run, blockedReason);
        }
    }

    private static String describe(BlockedReason blockedReason, Roster roster) {
        int unnamed = blockedReason.disks().size() - MOST_NAMED;
        String nodes = blockedReason.disks().stream()
                .limit(MOST_NAMED)
                // A submission that was sent again across a recovery may name a holder by its old number.
                .flatMap(disk -> roster.disk(disk).stream())
                .map(node -> node.address().node().toString())
                .collect(Collectors.joining(", ", " (", unnamed > 0 ? " and " + unnamed + " more)" : ")"));
        String advice = "start them, or `idem cluster remove` those that are gone for good";
        return switch (blockedReason.lack()) {
            case INITIAL_STATE ->
                "it waits for its program or initial state, which may be on nodes that are out of reach"
                        + (blockedReason.disks().isEmpty() ? "" : nodes)
                        + ", and will fail if no copy is left; " + advice;
            case CHECKPOINT ->
                "it lacks a checkpoint on nodes that are out of reach"
                        + (blockedReason.disks().isEmpty() ? "" : nodes)
                        + ", and computes it again unless they return first; start them to save that time";
            case ROOM ->
                blockedReason.disks().stream()
                                .allMatch(disk -> roster.disk(disk).isEmpty())
                        ? "it has filled the nodes that are left, and waits for workers in place of those that are gone; add nodes, or cancel it"
                        : "it has filled the nodes that it may use, and waits for the others" + nodes
                                + "; add nodes, undo their drains, " + advice;
            case AGREEMENT ->
                "its new results are withheld until the shards that moved or were recovered have caught up, and the"
                        + " others have compared what they sent; an object that can't be paused may hold that up";
        };
    }

    private void guarded(long run, Runnable step) {
        try {
            step.run();
        } catch (OutOfMemoryError e) {
            drop(run);
            LOG.warn("the coordinator of run {} ran out of memory, and starts afresh", run);
            failIfOutcomeIsTooLarge(run);
        } catch (RuntimeException | Error e) {
            drop(run);
            Errors.report("the coordinator of a run", e);
            if (!tries.computeIfAbsent(run, _ -> new Tries(loop::nanoTime)).allowAnother()) {
                tries.remove(run);
                var _ = failPlan(run, Tries.lastly("its coordinator broke, which is a bug in Idem: " + e));
            }
        }
    }

    /** What it held may be half updated. The next is built from the ledger and the hosts' reports, but a disagreement must not wait for that. */
    private void drop(long run) {
        Tagged dropped = byRun.remove(run);
        if (dropped != null) {
            dropped.coordinator().alarm().ifPresent(why -> {
                var _ = advance(run, new RunCommand.Fail(why));
            });
        }
    }

    private void failIfOutcomeIsTooLarge(long run) {
        boolean ended = term.ledger()
                .run(run)
                .filter(record -> record.state().execution().ended())
                .isPresent();
        if (ended && starvations.merge(run, 1, Integer::sum) >= MOST_STARVATIONS) {
            var _ = failPlan(
                    run,
                    "the report of the objects that halted or were left waiting is too large for the leader's"
                            + " heap; its saved results stand, and `idem reference` gives the report");
        }
    }

    /** Fails a run, unless another plan is left to try. */
    private CompletableFuture<?> failPlan(long run, String why) {
        var failure = new RunCommand.Fail(why);
        return advance(
                run,
                term.ledger()
                        .run(run)
                        .map(record -> record.state().skipping().inPlaceOf(failure))
                        .orElse(failure));
    }

    private void stop(RunRecord run, String why) {
        if (stopping.add(run.id())) {
            var _ = advance(run.id(), new RunCommand.Fail(why)).whenComplete((_, _) -> stopping.remove(run.id()));
        }
    }

    private @Nullable Tagged create(RunRecord record) {
        long run = record.id();
        long tag = record.tag();
        Confirmation confirmation = record.needsTwin() ? new Confirmation() : null;
        return ports.forRun(tag)
                .map(given -> {
                    var coordinator = new Coordinator(
                            given.network(),
                            given.blobs(),
                            command -> propose(run, command, confirmation),
                            loop::nanoTime);
                    coordinator.setTurn(turns.of(run));
                    coordinator.setRepairedCopies(layers::repairedCopiesOf);
                    coordinator.chargeTo(loop::charge);
                    if (confirmation != null || record.isTwin()) {
                        coordinator.setMayFinish(false);
                        coordinator.logTurns();
                    } else if (record.origin().checks().spot()) {
                        coordinator.spotCheck(new RosterMachines(term), SpotChecks.Budget.USUAL);
                    }
                    coordinator.setRivals(queue.rivalsOf(record));
                    return new Tagged(tag, coordinator, confirmation);
                })
                .orElse(null);
    }

    private CompletableFuture<?> propose(long run, RunCommand command, @Nullable Confirmation confirmation) {
        Optional<String> objection = queue.limit().objectionToSaving();
        if (objection.isPresent() && (command instanceof RunCommand.Save || command instanceof RunCommand.Keep)) {
            // The shard offers them again.
            return CompletableFuture.failedFuture(new IllegalStateException(objection.get()));
        }
        if (confirmation == null || !(command instanceof RunCommand.Save save)) {
            return advance(run, command);
        }
        Optional<RunCommand.Save> agreed = term.ledger()
                .run(run)
                .flatMap(record -> confirmation.agreedPart(save, record.state().results()));
        return agreed.isPresent() ? advance(run, agreed.get()) : CompletableFuture.completedFuture(null);
    }

    /** The tick for an entry comes before its commit completes, so a coordinator has seen the effect by then. */
    private CompletableFuture<?> advance(long run, RunCommand command) {
        return commit(run, command).whenCompleteAsync((_, failure) -> failIfOversized(run, failure), this::execute);
    }

    private CompletableFuture<Ledger> commit(long run, RunCommand command) {
        Supplier<CompletableFuture<Ledger>> commit = () -> term.commitLarge(new Entry.Advance(run, command));
        if (command instanceof RunCommand.Reassign) {
            rejectedBlobs.ownersChanged(run);
        }
        List<BlobRef> blobs = switch (command) {
            // A twin's claim keeps no bytes, so a chunk that it shares with an earlier claim may be gone.
            case RunCommand.Save _
            when term.ledger().run(run).filter(RunRecord::isTwin).isPresent() -> List.of();
            case RunCommand.Save save ->
                ResultList.of(save.results()).blobs().distinct().toList();
            case RunCommand.Keep keep -> keep.chunks();
            case RunCommand.Finish finish ->
                Stream.concat(Stream.of(finish.outcome()), Stream.ofNullable(finish.profiles()))
                        .toList();
            case RunCommand.FinishInTrouble finish -> List.of(finish.outcome());
            default -> List.of();
        };
        return blobs.isEmpty()
                ? commit.get()
                : CompletableFuture.completedFuture(blobs)
                        .thenComposeAsync(_ -> replicationCheck.name(blobs, keptChunksIn(command), commit), term.loop())
                        .whenComplete((_, failure) -> {
                            if (failure == null) {
                                rejectedBlobs.named(run, blobs);
                            } else {
                                rejectedBlobs.denied(run, TooFewCopiesException.blobsOf(failure));
                            }
                        });
    }

    /** A shard offers a result of several chunks only once it has had each of them kept. */
    private static Set<BlobRef> keptChunksIn(RunCommand command) {
        return command instanceof RunCommand.Save save
                ? save.results().stream()
                        .map(SavedResult::chunks)
                        .filter(chunks -> chunks.size() > 1)
                        .flatMap(List::stream)
                        .collect(Collectors.toSet())
                : Set.of();
    }

    /** Proposing such a command again could not help. */
    private void failIfOversized(long run, @Nullable Throwable failure) {
        if (failure != null && failure.getCause() instanceof OversizedEntryException oversized) {
            var _ = failPlan(run, "a record of the run " + oversized.getMessage());
        }
    }
}
