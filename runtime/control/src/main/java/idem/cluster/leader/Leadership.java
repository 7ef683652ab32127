package idem.cluster.leader;

import idem.cluster.consensus.LocalVoters;
import idem.cluster.consensus.Quorum;
import idem.cluster.consensus.Replica;
import idem.cluster.consensus.VoterDisk;
import idem.cluster.health.Health;
import idem.cluster.leader.builds.BuildCalls;
import idem.cluster.leader.builds.FirstWirings;
import idem.cluster.leader.builds.MissingTwins;
import idem.cluster.leader.builds.PlanCheck;
import idem.cluster.leader.builds.RunRewirer;
import idem.cluster.leader.copies.CopyCensus;
import idem.cluster.leader.copies.CurrentPolicy;
import idem.cluster.leader.copies.DeletedBlobs;
import idem.cluster.leader.copies.FallbackKeeper;
import idem.cluster.leader.copies.LayerLocations;
import idem.cluster.leader.copies.MoveBatcher;
import idem.cluster.leader.copies.ReplicationCheck;
import idem.cluster.leader.copies.ResultMender;
import idem.cluster.leader.copies.SaveConfirmer;
import idem.cluster.leader.nodes.DrainAudit;
import idem.cluster.leader.nodes.NodeHandler;
import idem.cluster.leader.nodes.NodeReaper;
import idem.cluster.leader.nodes.Readiness;
import idem.cluster.leader.nodes.Registrar;
import idem.cluster.leader.nodes.ScaleKeeper;
import idem.cluster.leader.queue.RunQueue;
import idem.cluster.leader.runs.Coordinators;
import idem.cluster.leader.runs.DeletionHandler;
import idem.cluster.leader.runs.OldOutcomeReader;
import idem.cluster.leader.runs.PlanShrinker;
import idem.cluster.leader.runs.RunHandler;
import idem.cluster.leader.runs.RunPorts;
import idem.cluster.leader.runs.Watches;
import idem.cluster.leader.voters.ChangeAudit;
import idem.cluster.leader.voters.LateNodeNotifier;
import idem.cluster.leader.voters.RecoveryHandler;
import idem.cluster.leader.voters.RollCall;
import idem.cluster.leader.voters.VoterIndexes;
import idem.cluster.leader.voters.VoterNotes;
import idem.cluster.leader.voters.VoterReconfigurer;
import idem.cluster.ledger.BlobTracker;
import idem.cluster.ledger.CommandId;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.KeptSerials;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.ledger.Roster;
import idem.cluster.ledger.RunRecord;
import idem.cluster.membership.Membership;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.CopyStatus;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.LedgerPosition;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunShare;
import idem.cluster.store.BlobCatalogue;
import idem.cluster.store.Holders;
import idem.cluster.time.Loop;
import idem.cluster.time.RoundBatcher;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.Peer;
import idem.cluster.transport.Principal;
import idem.engine.errors.Errors;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term of one node's leadership. Unless it says otherwise, a method must be called on the control thread. */
public final class Leadership implements BlobCatalogue {
    /** A node that was down can join only once there is a leader. */
    private static final long TIME_TO_JOIN_MS = 3_000;

    /** A node that a new leader suspects may be starting again, which takes longer than an election. */
    private static final long TIME_TO_START_MS = 15_000;

    private static final long LONGEST_REGATHERING_MS = 30_000;

    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);

    private final Term term;

    private final AwakeClock clock;
    private final LongSupplier wallClockMs;
    private final VoterReconfigurer replicas;
    private final Health health;
    private final Readiness readiness;
    private final Registrar registrar;
    private final ReplicationCheck replicationCheck;
    private final CurrentPolicy policy;
    private final BlobTracker blobs = new BlobTracker();
    private final KeptSerials keptSerials = new KeptSerials();
    private final DeletedBlobs deletedBlobs;
    private final CopyCensus census;
    private final ResultMender mender;
    private final MoveBatcher moves;
    private final SaveConfirmer confirmations;
    private final Coordinators coordinators;
    private final RunQueue queue;
    private final RunRewirer rewirer;
    private final MissingTwins missingTwins;
    private final OldOutcomeReader oldOutcomes;
    private final RunHandler runs;
    private final Watches watches;
    private final DeletionHandler deletions;
    private final AccessHandler access;
    private final DrainAudit audit;
    private final NodeHandler nodes;
    private final RecoveryHandler recovery;
    private final VoterNotes notes;
    private final RollCall rollCall;
    private final LateNodeNotifier lateNodes;
    private final NodeReaper reaper;
    private final ScaleKeeper scale;
    private final FallbackKeeper fallbacks;
    private final RequestQueue requests;
    private final LayerLocations layers = new LayerLocations();
    private final TickPace pace = new TickPace();
    private Map<Long, RunShare> shares = Map.of();
    private boolean hasErred;

    /**
     * Whether a large cluster's nodes may all be joining again, as after a power cut. Runs wait for that to end. Each batch of nodes would otherwise
     * bring a recovery, whose views and reports hold up the next batch, and whose shards wait for the last.
     */
    private boolean isRegathering;

    public Leadership(
            Leader self,
            Replica voter,
            LocalVoters local,
            VoterDisk disk,
            Calls calls,
            RunPorts ports,
            Membership membership,
            Holders holders,
            int firstVoters,
            Loop loop,
            Loop coordinating) {
        LOG.info("{} leads in term {}", self.address(), self.term());

        this.term = new Term(
                self,
                loop.random().nextLong() | 1,
                voter,
                new RoundBatcher(() -> Quorum.confirmsLedger(voter, self.term(), calls)),
                loop);
        var _ = term.commit(new Entry.TermBegun(term.nonce())).whenComplete((_, failure) -> {
            if (failure != null && !isOver()) {
                var _ = voter.handOver(null);
            }
        });
        this.clock = new AwakeClock(loop.nanoTime());
        this.wallClockMs = ports::wallClockMs;
        this.policy = new CurrentPolicy(term, calls.generation().equals(ClusterGeneration.FIRST) ? firstVoters : 0);
        this.census = new CopyCensus(term, policy, blobs);
        this.deletedBlobs = new DeletedBlobs(term.ledger());
        this.moves = new MoveBatcher(term);

        this.replicationCheck = new ReplicationCheck(term, holders, policy);
        this.mender = new ResultMender(term, census, blobs, replicationCheck);
        this.recovery = new RecoveryHandler(term, calls.generation());
        this.notes = new VoterNotes(term, calls, recovery);
        var changeAudit = new ChangeAudit(term, policy, blobs, census, replicationCheck, recovery);
        this.replicas = new VoterReconfigurer(term, policy, changeAudit, disk, calls, clock, ports::ratings);
        this.confirmations = new SaveConfirmer(term, holders, policy, replicas, calls);
        this.health = membership.health();

        this.queue = new RunQueue(term, clock, calls, ports::ratings);
        this.readiness = new Readiness(term.ledger(), clock);
        this.registrar = new Registrar(
                term,
                calls,
                replicas,
                recovery,
                readiness,
                Errors.orElse(
                        "the leader's sharing of nodes",
                        () -> queue.review(term.ledger(), replicas.addresses()),
                        Map::of),
                membership::publish);
        this.coordinators = new Coordinators(term, replicationCheck, layers, queue, ports, coordinating);
        health.preside(new Court(term, coordinators, readiness));
        var indexes = new VoterIndexes(replicas, calls);
        var buildCalls = new BuildCalls(term, calls, replicas);
        this.rewirer = new RunRewirer(term, buildCalls, replicationCheck, coordinators::lacksRoom);
        this.missingTwins = new MissingTwins(term, buildCalls, replicationCheck);
        this.oldOutcomes = new OldOutcomeReader(term, ports);
        var planCheck = new PlanCheck(term, replicationCheck, ports, buildCalls);
        this.runs = new RunHandler(
                term,
                replicas,
                indexes,
                queue,
                coordinators,
                rewirer,
                replicationCheck,
                confirmations,
                planCheck,
                blobs,
                new FirstWirings(term, clock, buildCalls, replicationCheck),
                new PlanShrinker(term, replicationCheck, blobs, ports));
        this.watches = new Watches(term, clock, runs, confirmations, notes);
        this.deletions = new DeletionHandler(term, indexes, ports);
        this.access = new AccessHandler(
                term, indexes, ports::wallClockMs, request -> notes.cover(request, dispatch(request)));
        local.foreignDisks().forEach(recovery::haltUnlessReconciled);
        if (!local.gone().isEmpty()) {
            // Those nodes may have had entries that the others have forgotten.
            var _ = recovery.wentBack();
            replicas.giveUp(local.gone());
        }
        this.rollCall = new RollCall(term, calls, local.mayHaveMissedARecovery());
        this.isRegathering = rollCall.isListening();
        this.audit = new DrainAudit(term, holders, policy, replicationCheck, recovery);
        this.nodes = new NodeHandler(term, replicas, audit, policy, layers, indexes, calls);
        this.fallbacks = new FallbackKeeper(term, policy, layers);
        this.reaper = new NodeReaper(term, replicas, audit);
        this.scale = new ScaleKeeper(membership.config(), term::commit);
        this.requests = new RequestQueue(loop, node -> replicas.addresses().contains(node));
        this.lateNodes = new LateNodeNotifier(self, calls, registrar::ofOtherFoundings);
    }

    /** May be called from any thread. */
    public Leader leader() {
        return term.leader();
    }

    public boolean isOver() {
        return term.voter().leadingTerm() != term.leader().term();
    }

    /** Is called every few milliseconds, and whenever the ledger has changed. An error in one step keeps no other from its turn. */
    public void tick() {
        long begunNs = term.loop().nanoTime();
        clock.advanceTo(begunNs);
        Ledger ledger = term.ledger();
        boolean reviews = pace.isReviewDue(ledger, begunNs);
        step("the leader's list of deleted blobs", () -> deletedBlobs.follow(ledger));
        if (reviews) {
            step("the leader's choice of voters", () -> replicas.tick(ledger.roster()));
            step("the leader's sharing of nodes", () -> shares = queue.review(ledger, replicas.addresses()));
        }
        step("the leader's list of members", () -> registrar.tick(ledger, shares, isRegathering));
        step("the leader's update of coordinators", () -> updateCoordinators(ledger));
        step("the leader's confirmation of results", () -> confirmations.tick(ledger));
        step("the leader's check of copies", () -> replicationCheck.tick(ledger.roster()));
        step("the leader's timing of results", () -> runs.see(ledger));
        step("the leader's answers to watchers", () -> watches.tick(ledger));
        if (reviews) {
            review(ledger);
            pace.reviewed(ledger, begunNs, term.loop().nanoTime());
        }
    }

    private void updateCoordinators(Ledger ledger) {
        isRegathering = isRegathering
                && clock.millis() < LONGEST_REGATHERING_MS
                && (rollCall.isListening() || requests.hasJoins() || readiness.awaitsNodes());
        if (!isRegathering) {
            coordinators.tick(ledger, readiness.of(ledger.roster()), replicas.addresses(), shares, clock.millis());
        }
    }

    private void review(Ledger ledger) {
        step("the reading of the voters' notes", () -> {
            var _ = notes.read();
        });
        if (hasAskedAround() && !recovery.isUnderWay()) {
            step("the leader's queue", () -> queue.tick(ledger));
            step("the leader's reading of old outcomes", () -> oldOutcomes.tick(ledger, clock.millis()));
            step("the leader's rewiring of runs", () -> rewirer.tick(ledger, clock.millis()));
            step("the leader's wiring of twins", () -> missingTwins.tick(ledger, clock.millis()));
            step("the leader's mending of results", () -> mender.tick(ledger, clock.millis()));
            step("the leader's deletion of runs", () -> deletions.tick(ledger, clock.millis(), recovery));
        }
        step("the leader's care of runs", runs::tick);
        step("the leader's call to late nodes", () -> lateNodes.tick(ledger.roster(), clock.millis()));
        step("the leader's keeping of fallbacks", () -> fallbacks.tick(ledger, clock.millis()));
        step("the leader's forgetting of workers", () -> reaper.tick(ledger.roster(), clock.millis()));
        step("the leader's choice of scale", () -> scale.tick(ledger.roster(), replicas.addresses(), clock.millis()));
    }

    /** Says whether a step has met an error, and so may have left its part half changed. */
    public boolean hasErred() {
        return hasErred;
    }

    private void step(String what, Runnable step) {
        hasErred |= !Errors.survive(what, step);
    }

    /** Answers a {@link Request.ForLeader} or a {@link Request.Since} in its turn. May be called from any thread. */
    public CompletableFuture<Reply> enqueue(Peer caller, Request request) {
        if (request instanceof Request.Join join) {
            rollCall.hear(join);
        }
        return requests.add(
                caller,
                request,
                () -> request instanceof Request.Since asked
                        ? answer(caller.principal(), asked)
                        : answer(caller.principal(), (Request.ForLeader) request));
    }

    private CompletableFuture<Reply> answer(Principal who, Request.ForLeader request) {
        if (!rollCall.done().isDone() && RecoveryHandler.needsWholeLedger(request)) {
            return rollCall.done().thenCompose(_ -> answer(who, request));
        }
        return notes.read()
                .thenCompose(_ -> recovery.holdsBack(request)
                        ? CompletableFuture.completedFuture(recovery.excuse(request))
                        : access.answer(who, request));
    }

    /** Does the same only if the ledger has reached all that the client has seen, and says how far it has got. */
    private CompletableFuture<Reply> answer(Principal who, Request.Since asked) {
        Request.ForLeader request = asked.request();
        if (asked.isSatisfiedBy(term.ledger())) {
            return answer(who, request).thenApply(this::positioned);
        }
        // A new leader may have yet to apply what the client has seen, and a recovery may be about to acknowledge its
        // loss.
        return rollCall.done()
                .thenCompose(_ -> notes.read())
                .thenCompose(_ -> term.read())
                .thenCompose(ledger -> {
                    if (asked.isSatisfiedBy(ledger)) {
                        return answer(who, asked);
                    }
                    if (recovery.isUnderWay()) {
                        return CompletableFuture.completedFuture(recovery.excuse(request));
                    }
                    deletions.suspendOnAClientsWord(ledger);
                    return CompletableFuture.completedFuture(new Reply.Behind());
                });
    }

    private Reply positioned(Reply reply) {
        return reply instanceof Reply.NotYet || reply instanceof Reply.Redirect
                ? reply
                : new Reply.At(LedgerPosition.of(term.ledger()), reply);
    }

    /** See {@link RecoveryHandler#isRestored}. */
    public boolean isRestored() {
        return recovery.isRestored();
    }

    /** See {@link VoterNotes#areLate}. */
    public boolean awaitsNotes() {
        return notes.areLate();
    }

    /** The group may have halted since the request came. */
    private CompletableFuture<Reply> dispatch(Request.ForLeader request) {
        if (recovery.holdsBack(request)) {
            return CompletableFuture.completedFuture(recovery.excuse(request));
        }
        return switch (request) {
            case Request.Command command
            when mayHaveForgotten(command.id()) ->
                CompletableFuture.completedFuture(
                        new Reply.Refused(
                                "the cluster has been recovered, or has changed much, since this command began, and can't tell whether it was carried out; check that, and repeat it if need be"));
            case Request.Join join -> registrar.join(join);
            case Request.Ready(NodeIdentity who) -> {
                readiness.hearReady(who);
                yield CompletableFuture.completedFuture(new Reply.Done());
            }
            case Request.HoldsReplica report
            when !report.watermark().isIn(term.ledger()) ->
                registrar.meetOtherHistory(report.node(), report.watermark(), Set.of());
            case Request.HoldsReplica report -> CompletableFuture.completedFuture(replicas.hear(report));
            case Request.Submit submit ->
                term.read()
                        .thenCompose(ledger -> recovery.objectionTo(submit, ledger)
                                .map(CompletableFuture::completedFuture)
                                .orElseGet(() -> runs.submit(submit, () -> dispatch(submit))));
            case Request.GiveUp failed -> {
                replicationCheck.giveUp(failed.hashes());
                yield CompletableFuture.completedFuture(new Reply.Done());
            }
            case Request.WiringTwin(long run) ->
                CompletableFuture.completedFuture(missingTwins.expectFromClient(run, clock.millis()));
            case Request.Watch watch -> watches.answer(watch);
            case Request.Trace trace -> runs.trace(trace.run());
            case Request.Cancel cancel -> runs.cancel(cancel.run());
            case Request.Delete delete -> deletions.delete(delete.identity(), recovery);
            case Request.Hold hold -> deletions.hold(hold);
            case Request.Retain retain -> deletions.retain(retain);
            case Request.Archived archived -> deletions.noteArchived(archived);
            case Request.Safeguard change -> deletions.safeguard(change);
            case Request.AwaitArchive doubt -> recovery.commit(new Entry.AwaitArchive(doubt.disputes()));
            case Request.AddTombstones found -> recovery.add(found.tombstones());
            case Request.Revoke revoke -> access.revoke(revoke.serial());
            case Request.ListRevoked _ -> access.listRevoked();
            case Request.SignHolds asked -> access.signHolds(asked);
            case Request.NoteIssued _ -> CompletableFuture.completedFuture(new Reply.Done());
            case Request.Drain drain -> nodes.drain(drain.node(), drain.draining(), drain.id());
            case Request.Drained drained -> nodes.drained(drained.node());
            case Request.Leave leave -> nodes.leave(leave.who());
            case Request.Remove remove -> nodes.remove(remove.node(), remove.id());
            case Request.UpdateIndex update -> recovery.updateIndex(update);
            case Request.SkipRuns skip -> recovery.commit(new Entry.SkipRuns(skip.lastRun()));
            case Request.Restore restore -> recovery.restore(restore.parts());
            case Request.SmallListings asked -> recovery.listSmall(asked.identities());
            case Request.Mend mend -> recovery.commit(mend.change());
            case Request.Listing listing -> recovery.list(listing);
            case Request.SuspendDeletions _ -> deletions.suspend();
            case Request.Unanswered silent -> recovery.commit(new Entry.Unanswered(silent.nodes()));
            case Request.ConfirmGroup asked -> recovery.confirm(asked.generation());
            case Request.AdmitOtherFoundings _ -> registrar.admitOtherFoundings();
            case Request.EndRecovery(long afterMs) -> recovery.end(Math.max(wallClockMs.getAsLong(), afterMs + 1));
            case Request.Status(List<String> only) ->
                term.read().thenCompose(ledger -> only == null ? status(ledger) : outline(ledger, only));
            case Request.Unreachable asked -> term.read().thenCompose(ledger -> unreachable(ledger, asked.run()));
            case Request.Locate locate ->
                term.read().thenCompose(ledger -> term.loop().offload(() -> locate(ledger, locate.sha256())));
        };
    }

    /** Takes note that a node's machine refuses connections. May be called from any thread. */
    public void refused(Address node) {
        replicas.refused(node);
    }

    /** Fails a run whose report is too large ever to come. May be called from any thread. */
    public void fail(long runTag, String why) {
        coordinators.fail(runTag, why);
    }

    /** See {@link Registrar#ofOtherHistories}. */
    public List<Address> ofOtherHistories() {
        return registrar.ofOtherHistories();
    }

    /** Hands a packet to a run's coordinator. May be called from any thread. */
    public void receive(long runTag, int fromNode, byte[] packet) {
        coordinators.receive(runTag, fromNode, packet);
    }

    @Override
    public CompletableFuture<Wanted> wanted() {
        if (!hasAskedAround()) {
            return CompletableFuture.failedFuture(new IllegalStateException("the leader has only just been elected"));
        }
        if (recovery.isUnderWay()) {
            return CompletableFuture.failedFuture(
                    new IllegalStateException(recovery.delay().why()));
        }
        return term.read()
                .thenCompose(_ ->
                        term.loop().offload(() -> deletedBlobs.upTo(term.loop().nanoTime())))
                .thenComposeAsync(
                        deleted -> {
                            // Both are taken at one moment, so that no blob slips between being spared and being named.
                            Ledger ledger = term.ledger();
                            Disposal disposal = replicationCheck.disposal(recovery.mayHaveForgotten(ledger), deleted);
                            return term.loop()
                                    .offload(() -> new Wanted(
                                            blobs.of(ledger),
                                            ledger.layers(),
                                            ledger.fallbackLayers(),
                                            ledger.running().stream()
                                                    .map(RunRecord::id)
                                                    .collect(Collectors.toSet()),
                                            disposal));
                        },
                        term.loop());
    }

    @Override
    public CompletableFuture<?> recordHolders(String sha256, List<Integer> holders) {
        return moves.record(new Entry.Move(sha256, holders));
    }

    @Override
    public CompletableFuture<?> recordTrim(int disk, Map<String, List<Integer>> keptByHash) {
        return CompletableFuture.completedFuture(keptByHash)
                .thenComposeAsync(
                        _ -> keptByHash.values().stream().distinct().allMatch(policy.get()::areEnough)
                                ? term.commit(new Entry.Trim(disk, new TreeSet<>(keptByHash.keySet())))
                                : CompletableFuture.failedFuture(new IllegalStateException("the nodes have changed")),
                        term.loop());
    }

    @Override
    public void scanned(int disk, long begunNs, Set<String> held) {
        term.loop().execute(() -> audit.scanned(disk, begunNs, held));
    }

    @Override
    public void lacking(Map<String, Set<Integer>> holdersByHash, Set<Integer> scannedNodes) {
        census.lacking(holdersByHash, scannedNodes);
    }

    @Override
    public void layerCopies(Map<String, List<Integer>> disksByHash) {
        layers.hearOfRepairs(disksByHash);
    }

    public void close() {
        LOG.info("{} no longer leads", term.leader().address());
        requests.close();
        health.adjourn();
        coordinators.close();
        watches.close();
    }

    private record Court(Term term, Coordinators coordinators, Readiness readiness) implements Health.Court {
        @Override
        public Roster roster() {
            return term.ledger().roster();
        }

        @Override
        public void accused(Set<Integer> nodes) {
            coordinators.accused(nodes);
        }

        @Override
        public Set<Integer> unchecked() {
            return readiness.unchecked();
        }

        @Override
        public void uncheckedAre(Set<Integer> nodes) {
            readiness.uncheckedAre(nodes);
        }

        @Override
        public CompletableFuture<?> commit(Entry verdict) {
            return term.commit(verdict);
        }
    }

    private boolean hasAskedAround() {
        return notes.areRead() && rollCall.done().isDone();
    }

    private boolean mayHaveForgotten(@Nullable CommandId id) {
        return id != null && term.ledger().commands().mayHaveForgotten(id, recovery.generation());
    }

    private Reply locate(Ledger ledger, String sha256) {
        List<Integer> recorded = blobs.of(ledger).holdersOf(sha256);
        if (recorded.isEmpty() && !layers.areScanned()) {
            return new Reply.NotYet("the disks have not been surveyed yet");
        }
        return new Reply.Located(Stream.concat(recorded.stream(), layers.repairedCopiesOf(sha256).stream())
                .distinct()
                .toList());
    }

    private CompletableFuture<Reply> unreachable(Ledger ledger, long run) {
        boolean allAreLive = ledger.roster().disks().stream()
                .allMatch(node -> node.isLive() || node.standing().isRetired());
        boolean sure = clock.millis() >= (allAreLive ? TIME_TO_JOIN_MS : TIME_TO_START_MS)
                && census.hasHeardFromAllOf(ledger.roster());
        return ledger.run(run)
                .map(known -> census.unreachableResults(ledger, known, replicationCheck))
                .orElseGet(() -> CompletableFuture.completedFuture(List.of()))
                .thenApply(names -> new Reply.Unreachable(names, sure || names.isEmpty()));
    }

    /** The replicas are those of the moment at which the copies are counted, or a new voter might seem to have its share. */
    private CompletableFuture<Reply> status(Ledger ledger) {
        List<Address> voters = replicas.addresses();
        List<Address> next = replicas.nextAddresses();
        boolean groupIsWhole = replicas.isSettled(ledger.roster());
        return census.count(ledger)
                .thenCombine(
                        confirmations.ofNewResults(ledger),
                        (count, _) -> status(ledger, voters, next, groupIsWhole, count.status(), ledger.runs()));
    }

    private CompletableFuture<Reply> outline(Ledger ledger, List<String> names) {
        List<RunRecord> named = names.stream()
                .flatMap(name -> ledger.table().named(name))
                .collect(Collectors.toMap(RunRecord::id, run -> run, (one, _) -> one, TreeMap::new))
                .values()
                .stream()
                .toList();
        Reply outline = status(
                ledger,
                replicas.addresses(),
                replicas.nextAddresses(),
                replicas.isSettled(ledger.roster()),
                CopyStatus.SOUND,
                named);
        return CompletableFuture.allOf(named.stream().map(confirmations::of).toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> outline);
    }

    private Reply status(
            Ledger ledger,
            List<Address> voters,
            List<Address> next,
            boolean groupIsWhole,
            CopyStatus copies,
            List<RunRecord> listed) {
        Map<String, Long> lacking = recovery.forgottenOn(ledger, _ -> true);
        // A run counts as forgotten until a recovery has added all of it, since a part would seem to have failed.
        Predicate<RunRecord> isKnown = run -> !(run.isArriving() && lacking.containsKey(run.identity()));
        return new Reply.Status(new ClusterStatus(
                ledger.generation(),
                term.leader(),
                ledger.roster().disks(),
                voters,
                next,
                groupIsWhole,
                copies,
                listed.stream()
                        .filter(isKnown)
                        .map(run -> runs.status(run, ledger))
                        .toList(),
                keptSerials.of(ledger),
                ledger.lastRun(),
                lacking.keySet().stream()
                        .filter(run ->
                                ledger.runWithIdentity(run).filter(isKnown).isEmpty())
                        .map(run -> new ClusterStatus.Forgotten(Objects.requireNonNull(lacking.get(run)), run))
                        .toList(),
                lacking.keySet().stream()
                        .filter(run ->
                                ledger.runWithIdentity(run).filter(isKnown).isPresent())
                        .toList(),
                ledger.deletions().tombstones(),
                ledger.deletions().rule().keepMs(),
                ledger.deletions().rule().awaitsArchive(),
                ledger.deletions().suspension(),
                ledger.deletions().doubtedUpTo(),
                ledger.roster().leaderHistory(),
                ledger.version(),
                coordinators.slowNodes(),
                access.revoked()));
    }
}
