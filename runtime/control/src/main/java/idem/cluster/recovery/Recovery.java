package idem.cluster.recovery;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.HoldsAndCancels;
import idem.cluster.ledger.IndexUpdate;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunStart;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.LedgerPosition;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.protocol.VoterId;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.ConnectivityCheck;
import idem.cluster.transport.Transport;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the control group from the disks of the nodes that answer.
 *
 * <ol>
 *   <li>The old group is fenced through the {@link RecoveryWitness}, unless every server answers or has been named as destroyed.
 *   <li>The {@link MissingNodeProbe} are called until it is too late for them to go on by themselves.
 *   <li>Every node enters a new {@link ClusterGeneration}, which ends its part in the old group.
 *   <li>One of them founds a group of one. The others join it, and are given replicas as any spare node is.
 *   <li>The disks are read, and their runs are added to the ledger. Until then the group serves no client.
 * </ol>
 *
 * A group that still works is kept, and is only given the runs, results and ends that it lacks. So is one that was restored, or whose
 * majority only awaits the answers of nodes that are gone, but those serve no client until then. No step deletes anything
 * but what had been deleted before, so a recovery that is cut short at any point can be made again.
 * No recovery can know that it has lost no hold, so each suspends deletions until an operator has confirmed the holds.
 */
public final class Recovery implements AutoCloseable {
    /** Long enough for restarted replicas to survey each other, to wait for the silent ones, and to hold an election. */
    private static final Duration ELECTION_PATIENCE = Duration.ofSeconds(8);

    /** Grown timeouts may have to run out once for the old leader, and once each for an election that fails and one that does not. */
    private static final int ALLOWANCES_PER_ELECTION = 3;

    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** For a destroyed node that has been called all through the recovery. */
    private static final Duration LAST_CALL = Duration.ofMillis(500);

    private static final Reply SILENCE = new Reply.NotYet("it is silent");

    /** Runs of which no trace survives had numbers too, and those should not be given again. */
    private static final int NUMBERS_SKIPPED = 1000;

    private final Transport transport;
    private final Calls calls;
    private final Survivors survivors;
    private final MissingNodeProbe missingNodeProbe;
    /** The latest that a node or the cluster's folder knows of. */
    private final ClusterGeneration latestGeneration;

    private final Set<Address> destroyed = new HashSet<>();
    private RecoveryWitness witness = RecoveryWitness.NONE;
    private HoldsAndCancels remembered = HoldsAndCancels.NONE;

    /** Whether the group, though it may work, is known to lack changes that other voters may have gone on from. */
    private boolean lossIsKnown;

    /** When the latest recovery that the caller has seen ended. That may be ahead of the next leader's clock. */
    private long seenRecoveryAtMs;

    private @Nullable Leader workingLeader;

    /** Whether the group will work once it has been told to go on from older data folders. */
    private boolean restored;

    /** The silent nodes for which a majority of the voters is waiting, if the group will work once it has given those up. */
    private List<Address> awaited = List.of();

    private boolean leaderWasBusy;

    /** Whether the nodes were in two groups when they were last asked. */
    private boolean divided;

    /** The leader of the only one of those groups that has unfinished runs, which a new group would end. */
    private @Nullable Leader busyLeader;

    /**
     * What came of a recovery.
     *
     * @param found what the disks held once nothing could be added to the old history
     * @param kept the same, but with the runs as the ledger then held them
     * @param status of the cluster afterwards
     */
    public record Report(Survivors found, Survivors kept, ClusterStatus status) {}

    private Recovery(Transport transport, List<Address> nodes, ClusterGeneration noted, Collection<Address> gone)
            throws IOException, InterruptedException {
        this.transport = transport;
        this.calls = new Calls(transport);
        destroyed.addAll(gone);
        this.survivors = Survivors.find(
                calls,
                nodes,
                node -> gone.contains(node) ? Timeouts.ANSWER : Timeouts.SLOW_ANSWER,
                _ -> true,
                HoldsAndCancels.NONE);
        ConnectivityCheck.requireThisProtocol(
                transport, survivors.nodes().isEmpty() ? survivors.silent() : unexplainedSilences());
        if (survivors.nodes().isEmpty() && !survivors.unreadable().isEmpty()) {
            throw new IOException("could not read " + survivors.unreadable().getFirst()
                    + "; see that node's log, and give it a larger heap if it ran out of memory");
        }
        if (survivors.nodes().isEmpty()) {
            throw new IOException("no node answers; start `idem node` on each disk that survives, without --found,"
                    + " and name any that is not among the cluster's first");
        }
        this.missingNodeProbe = new MissingNodeProbe(survivors.silent(), calls, transport.loop());
        this.latestGeneration = noted.isAfter(survivors.latestGeneration()) ? noted : survivors.latestGeneration();
        this.workingLeader = awaitsOnlyTheDestroyed() ? soleLeader().orElse(null) : awaitLeader();
        if (workingLeader == null && !divided) {
            this.awaited = findAwaited();
            this.restored =
                    !awaited.isEmpty() || calls.findRestore(survivors.nodes()).isPresent();
        }
    }

    private List<Address> unexplainedSilences() {
        return survivors.silent().stream()
                .filter(node -> !destroyed.contains(node))
                .toList();
    }

    /** No election need then be waited for. */
    private boolean awaitsOnlyTheDestroyed() {
        List<Address> nodes = findAwaited();
        return !nodes.isEmpty() && destroyed.containsAll(nodes);
    }

    /** A node of an earlier generation than the latest speaks of a group that has been given up. */
    private List<Address> findAwaited() {
        if (!survivors.generations().values().stream().allMatch(latestGeneration::equals)) {
            return List.of();
        }
        return askAll(new Request.WhoIsAwaited())
                .map(reply -> reply instanceof Reply.Awaited(List<Address> nodes) ? nodes : List.<Address>of())
                .filter(nodes -> !nodes.isEmpty() && survivors.silentServers().containsAll(nodes))
                .findFirst()
                .orElse(List.of());
    }

    /** A new group would take the running runs back to their beginnings, and a leader that says it is busy needs none. */
    private @Nullable Leader awaitLeader() throws IOException, InterruptedException {
        leaderWasBusy = false;
        Optional<Leader> leader = poll(electionPatience(), this::soleLeader);
        if (leader.isEmpty() && leaderWasBusy && !divided) {
            return poll(PATIENCE, this::soleLeader)
                    .orElseThrow(() ->
                            new IOException("the cluster has a leader, which is too busy to answer; try again later"));
        }
        return leader.orElse(null);
    }

    /** A cluster that was founded again may have two groups. One that has halted ends none that serves. */
    private Optional<Leader> soleLeader() {
        Map<Address, Leader> named = new HashMap<>();
        askAll(new Request.WhoLeads()).forEach(reply -> {
            if (reply instanceof Reply.Redirect(Leader leader) && leader != null) {
                named.merge(leader.address(), leader, BinaryOperator.maxBy(Comparator.comparingLong(Leader::term)));
            }
        });
        List<Leader> sound = new ArrayList<>();
        boolean anyServes = false;
        boolean anyHalted = false;
        for (Leader leader : named.values()) {
            Reply reply = send(leader.address(), new Request.ConfirmGroup(latestGeneration))
                    .join();
            boolean current = latestGeneration.equals(survivors.generations().get(leader.address()));
            lossIsKnown |= current && reply.equals(Reply.NotYet.RESTORED);
            leaderWasBusy |= current && reply.equals(Reply.NotYet.BUSY);
            anyServes |= reply instanceof Reply.Done;
            anyHalted |= current && isOfHaltedGroup(reply);
            if (reply instanceof Reply.Done || (current && reply.equals(Reply.NotYet.RESTORED))) {
                sound.add(leader);
            }
        }
        divided = sound.size() > 1 || (anyHalted && !anyServes && !sound.isEmpty());
        List<Leader> busy = sound.size() > 1 && !anyHalted
                ? sound.stream().filter(this::hasUnfinishedRuns).toList()
                : List.of();
        busyLeader = busy.size() == 1 ? busy.getFirst() : null;
        return divided ? Optional.empty() : sound.stream().findAny();
    }

    private boolean hasUnfinishedRuns(Leader leader) {
        return survivors.runs().stream()
                .map(FoundRun::listing)
                .filter(run -> run.stop() == null)
                .map(run -> send(
                        leader.address(),
                        new Request.Listing(run.identity(), run.lifecycle().serial(), 0)))
                .toList()
                .stream()
                .anyMatch(reply -> reply.join() instanceof Reply.Listed(RunListing run) && run.stop() == null);
    }

    /** Has the nodes of other foundings change over to a leader's group. Those that parted from it in any other way don't. */
    private void uniteUnder(Leader first) throws InterruptedException {
        var _ = poll(
                electionPatience().multipliedBy(2),
                () -> admitOtherFoundings(first).filter(leader -> {
                    var _ = askAll(new Request.Announce(leader)).toList();
                    return askAll(new Request.WhoLeads()).allMatch(new Reply.Redirect(leader)::equals);
                }));
    }

    /** Only the leader that was told admits them, so this tells whichever now leads the group of the {@code first}, and returns that. */
    private Optional<Leader> admitOtherFoundings(Leader first) {
        return ask(first.address(), new Request.WhoLeads())
                .map(reply -> reply instanceof Reply.Redirect(Leader leader) ? leader : null)
                .filter(leader -> send(leader.address(), new Request.AdmitOtherFoundings())
                                .join()
                        instanceof Reply.Done);
    }

    private static boolean isOfHaltedGroup(Reply reply) {
        return reply instanceof Reply.NotYet
                && !List.of(Reply.NotYet.RESTORED, Reply.NotYet.BUSY, SILENCE).contains(reply);
    }

    /** Finds out what survives, starting from the founders and {@code others}. It changes nothing. */
    public static Recovery inspect(ClusterConfig config, List<Address> others)
            throws IOException, InterruptedException {
        return inspect(config, others, List.of());
    }

    /** Does the same, but spends little time on the servers that {@link #countAsDestroyed count as destroyed}. */
    public static Recovery inspect(ClusterConfig config, List<Address> others, Collection<Address> destroyed)
            throws IOException, InterruptedException {
        Transport transport = Transport.client(config.in(ClusterGeneration.FIRST));
        try {
            List<Address> nodes =
                    Stream.concat(config.founders().stream(), others.stream()).toList();
            var first = new Recovery(transport, nodes, config.generation(), destroyed);
            if (!first.missedAny()) {
                return first;
            }
            first.missingNodeProbe.stop();
            return new Recovery(transport, nodes, config.generation(), destroyed);
        } catch (IOException | InterruptedException | RuntimeException e) {
            transport.close();
            throw e;
        }
    }

    public Survivors survivors() {
        return survivors;
    }

    public boolean needsNewGroup() {
        return workingLeader == null && !restored && busyLeader == null;
    }

    /** Takes the operator's word that some servers will not run in the old group again. */
    public void countAsDestroyed(Collection<Address> servers) {
        destroyed.addAll(servers);
    }

    /** Takes the cluster's witness, and compares the group with it as with {@link #compareWith the caller}. */
    public void consult(RecoveryWitness outside) {
        witness = outside;
        if (mayHaveALaterGroup()) {
            lossIsKnown = witness.hasSeenMoreThan(() -> status(survivors.nodes()));
        }
    }

    /** Takes the holds and cancels that the caller has made, which the disks may be too old to know. */
    public void recall(HoldsAndCancels own) {
        remembered = own;
    }

    /** Takes the states that the caller has seen. A group that lacks one may work, while later voters of it serve elsewhere. */
    public void compareWith(List<LedgerPosition> seen) throws InterruptedException {
        seenRecoveryAtMs =
                seen.stream().mapToLong(LedgerPosition::recoveredAtMs).max().orElse(0);
        if (!seen.isEmpty() && mayHaveALaterGroup()) {
            lossIsKnown = poll(TIMEOUT, () -> status(survivors.nodes()))
                    .filter(now ->
                            seen.stream().allMatch(state -> state.isReachedBy(now.leaderHistory(), now.version())))
                    .isEmpty();
        }
    }

    private boolean mayHaveALaterGroup() {
        return !givesUpAHistory() && !survivors.silentServers().isEmpty();
    }

    /** Fails if the old group may be running where the recovery can't stop it. It changes nothing. */
    public void requireFence() throws UnfencedServersException {
        refuseUnless(witness::canFence);
    }

    /** Returns what the disks hold, and marks the runs that would go on. */
    public Survivors forecast() {
        if (needsNewGroup()) {
            return survivors;
        }
        // A restored group tells nothing yet, but it has each run whose start a voter's log gives.
        Predicate<FoundRun> goesOn =
                status(survivors.nodes()).map(Recovery::isRunningIn).orElse(run -> run.start() != null);
        return survivors.withRuns(survivors.runs().stream()
                .map(run -> run.goingOn(goesOn.test(run)))
                .toList());
    }

    private static Predicate<FoundRun> isRunningIn(ClusterStatus status) {
        Set<String> running = status.runs().stream()
                .filter(run -> run.phase() == Phase.RUNNING)
                .map(RunStatus::identity)
                .collect(Collectors.toSet());
        return run -> running.contains(run.listing().identity());
    }

    private boolean givesUpAHistory() {
        return workingLeader == null || lossIsKnown;
    }

    /**
     * It is not enough that most of the known voters answer. One of their disks may be from before the voters changed, which is why
     * they have no leader. See journal/restores-and-fences.md.
     */
    private void refuseUnless(BooleanSupplier isFenced) throws UnfencedServersException {
        List<Address> unnamed = survivors.silentServers().stream()
                .filter(node -> !destroyed.contains(node))
                .toList();
        if (givesUpAHistory() && !unnamed.isEmpty() && !isFenced.getAsBoolean()) {
            throw new UnfencedServersException(unnamed, survivors.silentServers());
        }
    }

    private void fenceOldGroup() throws UnfencedServersException {
        requireFence();
        if (givesUpAHistory()) {
            boolean isFenced = witness.fence();
            refuseUnless(() -> isFenced);
        }
    }

    /**
     * Recovers, given the highest number that the caller knows a run to have had, or 0.
     *
     * @throws UnfencedServersException before the old group has been changed
     */
    public Report carryOut(long lastKnownRun) throws IOException, InterruptedException {
        fenceOldGroup();
        if (restored) {
            restored = false;
            var _ = askAll(new Request.AcceptRestore()).toList();
            if (!awaited.isEmpty()) {
                var _ = askAll(new Request.GoOnWithout(awaited)).toList();
            }
            workingLeader = awaitLeader();
        }
        if (busyLeader != null) {
            uniteUnder(busyLeader);
            workingLeader = awaitLeader();
            busyLeader = null;
        }
        try {
            return attempt(lastKnownRun);
        } catch (IOException e) {
            if (!hasHalted()) {
                throw e;
            }
            workingLeader = null;
            fenceOldGroup();
            return attempt(lastKnownRun);
        }
    }

    /** A new group takes the running runs back to their beginnings, so one that is only slow to elect is given its time. */
    private Duration electionPatience() {
        long allowanceMs = askAll(new Request.Allowance())
                .mapToLong(reply -> reply instanceof Reply.Allowance(long millis) ? millis : 0)
                .max()
                .orElse(0);
        return ELECTION_PATIENCE.plusMillis(Math.min(ALLOWANCES_PER_ELECTION * allowanceMs, PATIENCE.toMillis()));
    }

    /** A node has no port for a moment while it changes generations, as it may just when it is asked. */
    private boolean missedAny() {
        List<CompletableFuture<Reply>> replies = unexplainedSilences().stream()
                .map(node -> send(node, new Request.Identify()))
                .toList();
        return survivors.silent().stream().anyMatch(missingNodeProbe::isBack)
                || replies.stream().anyMatch(reply -> reply.join() instanceof Reply.Identified);
    }

    /** Voters that were restored seem to work, until a disk that knows better asks to join them. */
    private boolean hasHalted() {
        return workingLeader != null
                && calls.findLeader(survivors.nodes(), TIMEOUT)
                        .join()
                        .map(leader ->
                                isOfHaltedGroup(send(leader.address(), new Request.ConfirmGroup(latestGeneration))
                                        .join()))
                        .orElse(false);
    }

    private Report attempt(long lastKnownRun) throws IOException, InterruptedException {
        ClusterGeneration generation = needsNewGroup() ? latestGeneration.next() : latestGeneration;
        List<Address> nodes = new ArrayList<>(survivors.nodes());
        if (needsNewGroup()) {
            nodes.addAll(missingNodeProbe.awaitLapse());
        }
        List<Address> servers = serversAmong(nodes);
        awaitEach(
                nodes,
                () -> List.of(new Request.EnterGeneration(generation)),
                where -> where.generation().equals(generation),
                "enter the new generation");
        Leader leader = workingLeader != null ? workingLeader : found(servers, generation);
        // A node looks for its leader among the founders, of which none may be left.
        Supplier<List<Request>> invitation = () -> List.of(
                new Request.Announce(
                        needsNewGroup() ? leader : admitOtherFoundings(leader).orElse(leader)),
                new Request.EnterGeneration(generation));
        Predicate<Reply.Whereabouts> joined = where -> where.generation().equals(generation) && where.disk() >= 0;
        awaitEach(nodes, invitation, joined, "join the control group");

        commit(nodes, new Request.SuspendDeletions());

        Survivors found = Survivors.find(
                calls,
                Stream.concat(nodes.stream(), survivors.silent().stream()).toList(),
                node -> destroyed.contains(node) && !nodes.contains(node) && !missingNodeProbe.isBack(node)
                        ? LAST_CALL
                        : Timeouts.SLOW_ANSWER,
                joined,
                witness.holdsAndCancels().plus(remembered));
        found = needsNewGroup() ? found.withDamageOf(survivors) : found;
        long lastRun = NUMBERS_SKIPPED
                + found.runs().stream()
                        .mapToLong(run -> run.listing().number())
                        .reduce(Math.max(lastKnownRun, found.lastRun()), Math::max);
        commit(nodes, new Request.Unanswered(found.silent()));
        commit(nodes, new Request.SkipRuns(lastRun));
        commit(nodes, new Request.AddTombstones(found.tombstones()));
        Set<String> lost = (needsNewGroup() ? found : survivors).missingHashes();
        List<Entry.Restore> parts = new ArrayList<>();
        for (FoundRun run : found.runs()) {
            // A working group's run does not go back for a holder that missed only one of the two readings.
            List<String> missing =
                    run.listing().missingBlobs().map(BlobRef::sha256).toList();
            boolean runs = run.isQueued()
                    || (missing.isEmpty()
                            ? run.isUnfinished()
                            : missing.stream().anyMatch(lost::contains));
            parts.addAll(partsOf(run.listing(), runs ? run.nextStart() : null));
            if (!run.mended().isEmpty() || !run.disputed().isEmpty()) {
                restore(nodes, parts);
                parts.clear();
                mend(nodes, run);
                announceDisputed(nodes, found.nodes(), run);
            }
        }
        restore(nodes, parts);
        commit(
                nodes,
                new Request.EndRecovery(
                        Math.max(seenRecoveryAtMs, Math.max(survivors.recoveredAtMs(), found.recoveredAtMs()))));
        // This comes before the listings, so that a run which stops meanwhile is listed with its end.
        ClusterStatus opened = poll(PATIENCE, () -> status(nodes)).orElseThrow(() -> unanswered());
        witness.acknowledge(opened);
        Predicate<FoundRun> goesOn = isRunningIn(opened);
        List<FoundRun> kept = new ArrayList<>();
        Map<String, RunListing> small = smallListings(nodes, found.runs());
        for (FoundRun run : found.runs()) {
            RunListing whole = small.get(run.listing().identity());
            (whole != null ? Optional.of(whole) : listing(nodes, run.listing()))
                    .map(run.goingOn(goesOn.test(run))::keptAs)
                    .ifPresent(kept::add);
        }
        kept.sort(Comparator.comparingLong(run -> run.listing().number()));

        // A small group keeps the replica of a node that is merely silent, and so does not settle.
        Predicate<ClusterStatus> keepsASilentVoter = now -> awaited.isEmpty()
                && now.voters().size() < VoterId.MOST
                && !Collections.disjoint(now.voters(), survivors.silent());
        ClusterStatus status = poll(PATIENCE, () -> status(nodes).filter(keepsASilentVoter.or(ClusterStatus::settled)))
                .or(() -> status(nodes))
                .orElseThrow(() -> unanswered());
        return new Report(found, found.withRuns(kept), status);
    }

    @Override
    public void close() {
        transport.close();
    }

    private List<Address> serversAmong(List<Address> nodes) throws IOException {
        Map<Address, CompletableFuture<Reply>> replies = new LinkedHashMap<>();
        nodes.forEach(node -> replies.put(node, send(node, new Request.Identify())));
        replies.values().removeIf(reply -> reply.join() instanceof Reply.Identified(NodeIdentity who) && who.worker());
        if (replies.isEmpty()) {
            throw new IOException("only workers answer, and they hold no results; start the servers that survive");
        }
        return List.copyOf(replies.keySet());
    }

    private Leader found(List<Address> servers, ClusterGeneration generation) throws IOException, InterruptedException {
        // At random, so that one bad disk does not spoil every attempt.
        Address founder = servers.get(ThreadLocalRandom.current().nextInt(servers.size()));
        return poll(
                        PATIENCE,
                        () -> ask(founder, new Request.FoundGroup(generation))
                                .flatMap(_ -> calls.findLeader(List.of(founder), TIMEOUT)
                                        .join()))
                .orElseThrow(() -> cutShort(founder + " did not found a control group"));
    }

    /** Repeats some requests to each node until its answer to the last shows that it is as {@code wanted}. */
    private void awaitEach(
            List<Address> nodes, Supplier<List<Request>> round, Predicate<Reply.Whereabouts> wanted, String step)
            throws IOException, InterruptedException {
        Set<Address> behind = new LinkedHashSet<>(nodes);
        var _ = poll(PATIENCE, () -> {
            Map<Address, CompletableFuture<Reply>> replies = new HashMap<>();
            List<Request> requests = round.get();
            behind.forEach(node -> requests.forEach(request -> replies.put(node, send(node, request))));
            replies.forEach((node, reply) -> {
                if (reply.join() instanceof Reply.Whereabouts where && wanted.test(where)) {
                    behind.remove(node);
                }
            });
            return Optional.of(nodes).filter(_ -> behind.isEmpty() || hasHalted());
        });
        if (!behind.isEmpty()) {
            throw cutShort(behind + " did not " + step + "; see their logs, and mend or stop them");
        }
    }

    /** A group that was kept serves clients meanwhile, and an end that came before its results would fail the run. */
    private static List<Entry.Restore> partsOf(RunListing run, @Nullable RunStart start) {
        List<Entry.Restore> parts = new ArrayList<>();
        int results = run.results().size();
        // A disk may know that a run has finished, and not all its results. A restored run then computes the rest.
        boolean mayGoOn = run.hasFinishedBeyondItsResults();
        for (int first = 0; first == 0 || first < results; first += IndexUpdate.MOST_RESULTS) {
            RunListing slice = run.slice(first, IndexUpdate.MOST_RESULTS);
            boolean early = first + IndexUpdate.MOST_RESULTS < run.confirmed().size();
            parts.add(new Entry.Restore(
                    early || mayGoOn ? slice.withoutStop() : slice, null, start, early, true, true, true));
        }
        return parts;
    }

    /** A start lists all of a run's input, and so may be large. */
    private void restore(List<Address> nodes, List<Entry.Restore> parts) throws IOException, InterruptedException {
        for (List<Entry.Restore> batch : RunBatches.of(
                parts, part -> part.start() == null ? part.run().results().size() : IndexUpdate.MOST_RESULTS)) {
            commit(nodes, new Request.Restore(batch));
        }
    }

    /** Returns, by identity, most of the runs with few results as the ledger has them. */
    private Map<String, RunListing> smallListings(List<Address> nodes, List<FoundRun> runs) {
        Map<String, RunListing> listed = new HashMap<>();
        List<RunListing> found = runs.stream().map(FoundRun::listing).toList();
        for (List<RunListing> batch : RunBatches.of(found, run -> run.results().size())) {
            var request = new Request.SmallListings(
                    batch.stream().map(RunListing::identity).toList());
            if (askLeader(nodes, request).orElse(SILENCE) instanceof Reply.SmallListings(List<RunListing> some)) {
                RunListing.byRun(some.stream()).forEach(run -> listed.put(run.identity(), run));
            }
        }
        return listed;
    }

    private void mend(List<Address> nodes, FoundRun run) throws IOException, InterruptedException {
        for (Entry.Mend page : Entry.Mend.pagesOf(run.listing().identity(), run.mended())) {
            commit(nodes, new Request.Mend(page));
        }
    }

    /** A disk that misses this stays ahead, and so asks for another recovery. */
    private void announceDisputed(List<Address> nodes, List<Address> disks, FoundRun run)
            throws IOException, InterruptedException {
        if (!run.disputed().isEmpty()) {
            List<SavedResult> leftOut = listing(nodes, run.listing())
                    .map(run::keptAs)
                    .map(FoundRun::disputed)
                    .orElse(List.of());
            var dispute = new Request.Dispute(List.of(run.listing().only(List.of(), leftOut)));
            disks.stream().map(node -> send(node, dispute)).toList().forEach(CompletableFuture::join);
        }
    }

    /** Returns a run as the ledger has it, unless it has been deleted meanwhile. */
    private Optional<RunListing> listing(List<Address> nodes, RunListing run) throws IOException, InterruptedException {
        List<RunListing> pages = new ArrayList<>();
        do {
            var request = new Request.Listing(
                    run.identity(), run.lifecycle().serial(), pages.size() * IndexUpdate.MOST_RESULTS);
            Reply reply = poll(
                            PATIENCE,
                            () -> askLeader(nodes, request).filter(answer -> !(answer instanceof Reply.Redirect)))
                    .orElseThrow(() -> unanswered());
            if (!(reply instanceof Reply.Listed(RunListing page))) {
                return Optional.empty();
            }
            pages.add(page);
        } while (pages.getLast().results().size() == IndexUpdate.MOST_RESULTS);
        return Optional.of(RunListing.byRun(pages.stream()).getFirst());
    }

    private void commit(List<Address> nodes, Request.ForLeader request) throws IOException, InterruptedException {
        var _ = poll(PATIENCE, () -> askLeader(nodes, request).filter(Reply.Done.class::isInstance))
                .orElseThrow(() -> unanswered());
    }

    private Optional<ClusterStatus> status(List<Address> nodes) {
        return askLeader(nodes, new Request.Status())
                .map(reply -> reply instanceof Reply.Status(ClusterStatus status) ? status : null);
    }

    private Optional<Reply> askLeader(List<Address> nodes, Request.ForLeader request) {
        return calls.findLeader(nodes, TIMEOUT)
                .join()
                .map(leader -> send(leader.address(), request, TIMEOUT.plus(Timeouts.NOTE))
                        .join())
                .filter(reply -> !(reply instanceof Reply.NotYet));
    }

    private Optional<Reply> ask(Address node, Request request) {
        return Optional.of(send(node, request).join()).filter(reply -> !(reply instanceof Reply.NotYet));
    }

    private Stream<Reply> askAll(Request request) {
        return survivors.nodes().stream().map(node -> send(node, request)).toList().stream()
                .map(CompletableFuture::join);
    }

    private CompletableFuture<Reply> send(Address node, Request request) {
        return send(node, request, TIMEOUT);
    }

    private CompletableFuture<Reply> send(Address node, Request request, Duration timeout) {
        return calls.send(node, request, timeout).exceptionally(_ -> SILENCE);
    }

    private static <T> Optional<T> poll(Duration patience, Supplier<Optional<T>> attempt) throws InterruptedException {
        long startNs = System.nanoTime();
        Optional<T> outcome = attempt.get();
        while (outcome.isEmpty() && System.nanoTime() - startNs < patience.toNanos()) {
            Thread.sleep(Timeouts.RETRY);
            outcome = attempt.get();
        }
        return outcome;
    }

    private IOException unanswered() {
        return cutShort(
                askAll(new Request.WhyNoLeader()).anyMatch(Reply.NotYet.UNNOTED::equals)
                        ? Reply.NotYet.UNNOTED.why()
                        : "the control group stopped answering");
    }

    private static IOException cutShort(String why) {
        return new IOException("the recovery was cut short: " + why + "; nothing is lost, so recover again");
    }
}
