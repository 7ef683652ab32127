package idem.cluster.consensus;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.NodeReport;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.time.Loop;
import idem.cluster.time.Tasks;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.DistinctLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas on one node's disk: usually none, often one, and two while a new one replaces the one that a restart closed.
 * A replica's folder is deleted only when a leader says that the group has let it go, and once the disk's watermark says so too.
 */
public final class LocalVoters implements AutoCloseable {
    /** How long a node looks for a leader before it concludes that its closed replicas are needed. */
    private static final Duration LEADERLESS = Duration.ofSeconds(1);

    /** How long it goes without a leader before it makes a lost replica again, or says what it is waiting for. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** The gap between the surveys of a node that has no closed replica. */
    private static final Duration SLOW_ROUND = Duration.ofMillis(500);

    private static final Duration ROUND = Duration.ofMillis(40);

    private static final Logger LOG = LoggerFactory.getLogger(LocalVoters.class);

    private final VoterDisk disk;
    private final Address address;
    private final ClusterConfig config;
    private final Loop loop;
    private final Calls calls;
    private final Runnable onChange;
    private final Map<String, LocalVoter> held = new ConcurrentHashMap<>();
    private final Map<Address, NodeReport> foreignDisks =
            new ConcurrentSkipListMap<>(Comparator.comparing(Address::toString));
    private final List<Address> firstVoters;
    private final HardStateCache hardStateCache;
    private final WatermarkStore watermark;
    private final UnusedReplicas unused;
    private final Surveyor surveyor;
    private final NoLeaderReporter noLeaderReporter;
    private final ElectionUnblocker unblocker;
    private final Succession succession;
    private final PairLink pairLink;
    private final StallGrace grace;
    private final LeaderTrust trust;
    private final DistinctLog log = new DistinctLog();
    private final AtomicBoolean surveying = new AtomicBoolean();

    private volatile List<Address> awaited = List.of();
    private volatile Set<Address> gone = Set.of();
    private volatile long ledAtNs;
    private volatile long inMajorityAtNs;
    private volatile boolean everLed;
    private volatile boolean reopenedSinceLed;
    private volatile boolean closed;

    /** @param onChange called, on any thread, when a ledger changes or a replica comes to lead */
    public LocalVoters(
            VoterDisk disk, ClusterConfig config, Address address, Calls calls, Loop loop, Runnable onChange) {
        this.disk = disk;
        this.address = address;
        this.config = config;
        this.calls = calls;
        this.loop = loop;
        this.onChange = onChange;
        firstVoters = VoterId.founding(config).stream().map(VoterId::address).toList();
        watermark = new WatermarkStore(disk, loop);
        hardStateCache = new HardStateCache(disk, watermark);
        unused = new UnusedReplicas(disk);
        surveyor = new Surveyor(address, calls, loop);
        noLeaderReporter = new NoLeaderReporter(address, PATIENCE, loop::nanoTime);
        unblocker = new ElectionUnblocker(calls, loop, disk.io());
        succession = new Succession(calls, loop, disk.io());
        pairLink = new PairLink(address, firstVoters, calls, loop);
        grace = new StallGrace(loop::nanoTime);
        trust = new LeaderTrust(loop::nanoTime);
        ledAtNs = loop.nanoTime();
        inMajorityAtNs = ledAtNs - CachedHardState.LENGTH.toNanos();
        disk.found().forEach(id -> held.put(id, heldReplica(id)));
    }

    public void start() {
        held.values()
                .forEach(local -> disk.io()
                        .execute(() -> tend(local, disk.isBlank(local.id()), new CheckQuorum(calls, grace, loop))));
    }

    public List<String> held() {
        return List.copyOf(held.keySet());
    }

    /** Lists the other nodes that the replicas name, as far as those have been loaded. */
    public List<Address> fellows() {
        return loaded().flatMap(voter -> voter.configuration().all().stream())
                .map(VoterId::address)
                .filter(node -> !node.equals(address))
                .distinct()
                .toList();
    }

    public WatermarkStore watermark() {
        return watermark;
    }

    /** Returns the answers of the disks of other histories that surveys have met since there was last a leader. */
    public Map<Address, NodeReport> foreignDisks() {
        return new LinkedHashMap<>(foreignDisks);
    }

    /** Says whether the group may have been down for long enough to be recovered without its voters. */
    public boolean mayHaveMissedARecovery() {
        return reopenedSinceLed || isLeaderlessFor(CachedHardState.LENGTH);
    }

    /** Must be called a few times a second, or the replicas take the process to have been paused. */
    public void stayAwake() {
        var _ = hardStateCache.lapses();
        var _ = grace.lasts();
    }

    /** Says whether a leader that is silent should be given longer, since this node has just stood still too. */
    public boolean awaitsLeader() {
        return grace.lasts() && everLed && !isLeaderlessFor(StallGrace.LENGTH);
    }

    /** See {@link Request.WhoIsAwaited}. */
    public List<Address> awaited() {
        return isLeaderlessFor(PATIENCE) ? awaited : List.of();
    }

    /** See {@link Request.GoOnWithout}. */
    public void goOnWithout(List<Address> nodes) {
        gone = Set.copyOf(nodes);
    }

    /** Returns the nodes that a recovery has given up since there was last a leader. */
    public Set<Address> gone() {
        return gone;
    }

    /** Says that the group has a leader, or why it has none, if this node's surveys have shown that. */
    public Reply stalemate() {
        return loaded().anyMatch(Replica::hasLeader) ? Reply.NotYet.LED : noLeaderReporter.explanation();
    }

    /** Returns the most that the timeouts of this node's replicas allow for a delay, or for a starved machine. */
    public Duration allowance() {
        return loaded().map(Replica::allowance).max(Comparator.naturalOrder()).orElse(Duration.ZERO);
    }

    /** Lists the replicas that would follow the leader of {@code term}, and have its history. It replaces the others. */
    public List<String> serving(long term) {
        return loaded().filter(voter -> voter.fence().admitsLeader(term))
                .filter(voter -> !watermark.contradicts(voter.ledger().roster().leaderHistory()))
                .map(voter -> voter.replica().id())
                .toList();
    }

    public Optional<Replica> leading() {
        return loaded().filter(voter -> voter.leadingTerm() >= 0).findAny();
    }

    /** Says which replica can't be opened until this process has ended. */
    public Optional<String> lostLock() {
        return held.values().stream()
                .filter(LocalVoter::isLockedOut)
                .map(local -> "a server that failed has kept the lock of replica " + local.id())
                .findAny();
    }

    /** Takes what the leader told this node when it joined, and blocks until that is on the disk. */
    public void joined(Reply.Joined answer) throws IOException {
        watermark.learn(answer.nonces());
        watermark.raiseAndSync(answer.watermark());
        // A disk from the time of the founding has lost its replica just as an empty one has.
        Set<String> lost = held.values().stream()
                .filter(local -> local.isEmptyAndClosed() && !unused.ids().contains(local.id()))
                .map(LocalVoter::id)
                .collect(Collectors.toSet());
        unused.are(
                ownAmong(answer.replicas())
                        .filter(id -> !held.containsKey(id)
                                || lost.contains(id)
                                || unused.ids().contains(id))
                        .collect(Collectors.toSet()),
                ownAmong(answer.replicas())
                        .filter(id -> Optional.ofNullable(held.get(id))
                                .filter(local -> local.fence().isOpen() && local.isEmpty())
                                .isPresent())
                        .collect(Collectors.toSet()));
        for (LocalVoter local : held.values()) {
            // One that has opened meanwhile may have promised something before there was a note to take back.
            if (lost.contains(local.id()) && !local.isEmptyAndClosed()) {
                unused.use(local.id());
            }
        }
    }

    /** Takes note that a leader is at work, and that it no longer needs some of this node's replicas. */
    public void heardFromLeader(Address leader, List<String> retired, CommitWatermark committed) {
        trust.renew(leader);
        watermark.raise(committed);
        noLeaderReporter.end();
        foreignDisks.clear();
        awaited = List.of();
        gone = Set.of();
        ledAtNs = loop.nanoTime();
        // A leader that is cut off goes on answering itself for seconds.
        if (leading().isEmpty()) {
            noteMajority();
        }
        everLed = true;
        reopenedSinceLed = false;
        retired.stream().map(held::get).filter(Objects::nonNull).forEach(LocalVoter::retire);
    }

    /** Takes note of the watermark of a node that is looking for the leader, and may be too newly started to answer a survey. */
    public void heardOf(Address voting, LogPosition committed) {
        surveyor.heardOf(voting, committed);
    }

    /** Takes note that a node which was taken for the leader says that it is not, or has fallen silent. */
    public void doubt(Address node) {
        trust.end(node);
    }

    /** Takes note that a node has failed. If it led, a voter stands for election. */
    public void died(Address peer) {
        trust.end(peer);
        loaded().forEach(voter -> voter.followed()
                .filter(leader -> leader.address().equals(peer))
                .ifPresent(leader -> {
                    grace.end();
                    succession.begin(voter, leader);
                }));
    }

    public CompletableFuture<Reply> deliver(Request.Raft call) {
        return later(() -> {
            // Raft would compare only the logs' lengths, which says nothing once they are of two histories.
            if (watermark.knowsLeaderMissingFrom(call.nonces())) {
                throw new IOException("the candidate lacks entries that " + address + " knows to be committed");
            }
            Replica voter = Optional.ofNullable(held.get(call.replica()))
                    .flatMap(LocalVoter::replica)
                    .orElseThrow(() -> new IOException("replica " + call.replica() + " is not open at " + address));
            return new Reply.Raft(voter.deliver(call));
        });
    }

    public CompletableFuture<Reply> survey(Request.Survey survey) {
        String id = survey.replica();
        Optional.ofNullable(survey.asker()).map(VoterId::address).ifPresent(this::askedBy);
        return later(() -> {
            LocalVoter local = held.get(id);
            if (local == null || local.isUnreadable()) {
                return new Reply.Surveyed(null, watermark.get());
            }
            return new Reply.Surveyed(
                    local.replica()
                            .orElseThrow(() -> new IOException("replica " + id + " is not open yet"))
                            .report(),
                    watermark.get());
        });
    }

    public CompletableFuture<Reply> survey(Request.SurveyNode survey) {
        if (!survey.node().equals(address)) {
            return surveyor.passOn(survey);
        }
        askedBy(survey.asker());
        return later(() -> new Reply.NodeSurveyed(
                report(),
                fellows().stream().filter(calls.heardLately()::contains).toList()));
    }

    public CompletableFuture<Reply> take(Request.TakeReplica offer) {
        return open(offer.replica(), List.of(), offer.snapshotBytes());
    }

    /** Begins a group of one. Only one node is ever asked to in a generation, but it may be asked again. */
    public CompletableFuture<Reply> foundAlone() {
        VoterId only = VoterId.firstOfGeneration(address);
        return everLed ? CompletableFuture.completedFuture(new Reply.Done()) : open(only, List.of(only), 0);
    }

    @Override
    public void close() {
        closed = true;
        disk.close();
        held.values().forEach(LocalVoter::close);
    }

    private CompletableFuture<Reply> open(VoterId fresh, List<VoterId> first, long neededBytes) {
        return later(() -> {
            if (!held.containsKey(fresh.id())) {
                disk.requireRoom(neededBytes);
            }
            LocalVoter local = heldReplica(fresh.id());
            if (held.putIfAbsent(fresh.id(), local) == null) {
                try {
                    local.openNew(first);
                } finally {
                    tend(local, false, new CheckQuorum(calls, grace, loop));
                }
            }
            return new Reply.Done();
        });
    }

    /** Looks after one replica, a round at a time, for as long as the node has it. */
    private void tend(LocalVoter local, boolean founding, CheckQuorum checkQuorum) {
        if (closed) {
            return;
        }
        if (local.isRetired()) {
            var _ = later(() -> forget(local)).whenComplete((_, failure) -> {
                if (failure != null) {
                    loop.after(SLOW_ROUND, () -> tend(local, founding, checkQuorum));
                }
            });
            return;
        }
        long dueNs = loop.nanoTime() + ROUND.toNanos();
        var _ = loop.pause(ROUND)
                .thenRun(() -> calls.woke(Duration.ofNanos(loop.nanoTime() - dueNs)))
                .thenComposeAsync(_ -> review(local, checkQuorum), disk.io())
                .thenRunAsync(() -> reopenIfNeeded(local, founding), disk.io())
                .whenComplete((_, failure) -> {
                    if (failure != null && !closed) {
                        LOG.warn(
                                "{}: could not look after replica {}, and will try again",
                                address,
                                local.id(),
                                failure);
                    }
                    tend(local, founding, checkQuorum);
                });
    }

    private CompletableFuture<?> review(LocalVoter local, CheckQuorum checkQuorum) {
        stayAwake();
        local.closeIfPaused();
        local.closeIfStopped();
        local.replica().ifPresent(this::noteReconfiguration);
        local.replica()
                .flatMap(Replica::followed)
                .filter(leader -> !leader.address().equals(address))
                .ifPresent(trust::follows);
        // A leader's successor is usually found at once, by an election that a restart would break off.
        local.restartIfMistimed(!trust.lasts() && isLeaderlessFor(PATIENCE));
        return local.replica()
                .<CompletableFuture<?>>map(voter -> checkQuorum.renewOrResign(voter, this::noteMajority))
                .orElse(CompletableFuture.completedFuture(null));
    }

    private void expectReconfiguration(Replica voter) throws IOException {
        VoterConfiguration logged = voter.configuration();
        if (logged.replicas().contains(voter.replica())) {
            watermark.expectVoters(firstVoters, logged, voter::committed);
        }
    }

    private void noteReconfiguration(Replica voter) {
        List<Address> voters = voter.committedConfiguration().stream()
                .flatMap(configuration -> configuration.replicas().stream().map(VoterId::address))
                .toList();
        try {
            // A replica that is being filled passes through the voters of the past.
            if (voters.contains(address) && voter.configuration().replicas().contains(voter.replica())) {
                watermark.noteVoters(firstVoters, voters, voter.applied());
                watermark.noteLeaders(voter.ledger().roster().leaderHistory());
            }
        } catch (IOException e) {
            log.report(address
                    + ": could not note the new voters in the cluster's folder, so old disks are a greater risk: " + e);
        }
    }

    private void reopenIfNeeded(LocalVoter local, boolean founding) {
        if ((founding && !everLed) || isLeaderlessFor(LEADERLESS)) {
            local.reopen();
            surveyIfNeeded(local.needsFloor());
        }
        reviewPairLink();
        disk.keepRoom();
    }

    private void reviewPairLink() {
        pairLink.review(loaded().map(Replica::configuration).toList(), isLeaderlessFor(PATIENCE));
    }

    private void noteMajority() {
        inMajorityAtNs = loop.nanoTime();
    }

    private boolean isLeaderlessFor(Duration time) {
        return loop.nanoTime() - ledAtNs > time.toNanos();
    }

    /** A node that has lost its replica learns that it had one only from those who ask. */
    private void askedBy(Address node) {
        surveyor.askedBy(node);
        surveyIfNeeded(false);
    }

    /** Begins a survey unless one is under way. One that no closed replica is waiting for is followed by a rest. */
    private void surveyIfNeeded(boolean forClosedReplica) {
        if ((forClosedReplica || isLeaderlessFor(PATIENCE)) && !closed && surveying.compareAndSet(false, true)) {
            Map<LocalVoter, Fence> fences = new LinkedHashMap<>();
            held.values().forEach(local -> fences.put(local, local.fence()));
            var _ = Tasks.call(this::report, disk.io())
                    .thenCompose(
                            own -> surveyor.survey(own, disk.partner().orElse(null), gone, isLeaderlessFor(PATIENCE)))
                    .thenComposeAsync(survey -> conclude(survey, fences), disk.io())
                    .whenComplete((_, _) ->
                            loop.after(forClosedReplica ? Duration.ZERO : SLOW_ROUND, () -> surveying.set(false)));
        }
    }

    /** The watermark is read last, since it is raised before a replica is retired. */
    private NodeReport report() throws IOException {
        List<NodeReport.Held> replicas = new ArrayList<>();
        for (LocalVoter local : held.values()) {
            if (!local.isRetired()) {
                local.report().ifPresent(replicas::add);
            }
        }
        Set<String> unusedIds = unused.ids();
        CommitWatermark now = watermark.get();
        return new NodeReport(
                replicas,
                now,
                watermark.position(),
                watermark.noncesUpTo(now),
                unusedIds,
                watermark.progress().required(),
                loop.nanoTime() - inMajorityAtNs < CachedHardState.LENGTH.toNanos());
    }

    private CompletableFuture<Void> conclude(SurveyReplies survey, Map<LocalVoter, Fence> fences) {
        foreignDisks.putAll(survey.foreignDisks());
        awaited = survey.awaited();
        if (!fences.values().stream().allMatch(Fence::isOpen)) {
            reopenedSinceLed = true;
        }
        Optional<Fence.Floor> found = survey.floor();
        if (found.isPresent() && survey.awaitsFounders()) {
            unused.are(ownAmong(survey.electorate()).collect(Collectors.toSet()));
            return CompletableFuture.completedFuture(null);
        }
        found.ifPresent(floor -> fences.forEach((local, fence) -> local.lower(fence, floor, survey.electorate())));
        boolean overdue = isLeaderlessFor(PATIENCE);
        if (found.isEmpty() && overdue && survey.showsHistory() && !survey.isContradicted()) {
            hardStateCache.restoreWatermark(survey.floorLog(), survey.rulesOutARecovery());
            fences.forEach((local, fence) -> local.recall(fence, survey));
        }
        if (!held.isEmpty()) {
            noLeaderReporter.review(survey, overdue);
        }
        if (found.isPresent() && overdue && survey.showsHistory()) {
            ownAmong(survey.electorate()).forEach(id -> remakeIfLost(id, found.get(), fences.keySet()));
        }
        return CompletableFuture.allOf(loaded().filter(_ -> overdue)
                .map(voter -> unblocker.resolve(voter, survey))
                .toArray(CompletableFuture<?>[]::new));
    }

    private Stream<String> ownAmong(List<VoterId> replicas) {
        return replicas.stream()
                .filter(replica -> replica.address().equals(address))
                .map(VoterId::id);
    }

    /** A replica that was made or retired during the survey is not one that the survey counted as lost. */
    private void remakeIfLost(String id, Fence.Floor floor, Set<LocalVoter> surveyed) {
        LocalVoter local =
                surveyed.stream().filter(old -> old.id().equals(id)).findAny().orElse(null);
        if (floor.log().isBefore(watermark.position())) {
            return;
        }
        if (local == null) {
            LocalVoter fresh = heldReplica(id);
            if (held.putIfAbsent(id, fresh) == null) {
                remake(fresh, floor);
                tend(fresh, false, new CheckQuorum(calls, grace, loop));
            }
        } else if (local.isLost(floor)) {
            remake(local, floor);
        }
    }

    private void remake(LocalVoter local, Fence.Floor floor) {
        try {
            local.remake(floor);
        } catch (IOException e) {
            log.report(address + ": replica " + local.id() + " is lost, and can't be made again; check the disk: " + e);
        }
    }

    private Reply forget(LocalVoter retired) throws IOException {
        retired.close();
        var _ = watermark.sync();
        disk.delete(retired.id());
        hardStateCache.forget(retired.id());
        held.remove(retired.id());
        reviewPairLink();
        if (held.isEmpty()) {
            disk.giveUpRoom();
        }
        return new Reply.Done();
    }

    public Stream<Replica> loaded() {
        return held.values().stream().flatMap(local -> local.replica().stream());
    }

    private LocalVoter heldReplica(String id) {
        return new LocalVoter(
                new VoterId(id, address),
                disk,
                hardStateCache,
                unused,
                this::expectReconfiguration,
                () -> trust.lasts() || awaitsLeader(),
                config,
                calls,
                loop,
                onChange);
    }

    private CompletableFuture<Reply> later(Callable<Reply> work) {
        return Tasks.call(work, disk.io());
    }
}
