package idem.cluster.leader.voters;

import idem.cluster.consensus.Quorum;
import idem.cluster.consensus.VoterDisk;
import idem.cluster.leader.AwakeClock;
import idem.cluster.leader.Term;
import idem.cluster.leader.copies.CurrentPolicy;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Roster;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.speed.Ratings;
import idem.cluster.time.Tasks;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.cluster.transport.DistinctLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the control group at five serving replicas on five machines, or as near as the cluster allows, one change at a time.
 * Each waits for the {@link ChangeAudit}.
 *
 * <p>A lost replica goes first, then one that is misplaced, and then one of the {@link WeakVoters}, but that only if a well node can take
 * its place. A slow leader hands over at once, since that copies nothing.
 *
 * <p>A dead replica with no spare to take over is dropped from a group of five. The majority is then as large as before, but
 * a replica that restarts need no longer hear from the dead one. A group of even size keeps it, or would commit on fewer disks.
 * Three keep it for as long as its node may be expected back, since in a pair it could not stand in for the next to die.
 */
public final class VoterReconfigurer {
    /** A server that has been away for this long is not expected back. */
    public static final long SERVER_AWAY_MS = 3_600_000;

    /** How long a new leader waits for the node of a founding replica to join, before it counts that replica as lost. */
    private static final long TIME_TO_JOIN_MS = 2_200;

    /** Longer than the offer of a replica may take, since one that gets no answer fails by itself. */
    private static final long ABANDON_AFTER_MS =
            Timeouts.SLOW_ANSWER.plus(Timeouts.ANSWER).toMillis();

    /** A node that is only silent may be paused or cut off, and could still help the group if it woke. */
    private static final long DEAD_AFTER_MS = 60_000;

    /** Each look passes over every node several times, so one that found nothing to do stands this long, unless there is news. */
    private static final long IDLE_MS = 250;

    private static final long FIRST_BACK_OFF_MS = 20_000;
    private static final int MOST_DOUBLINGS = 5;
    private static final int FAILURES_BY_CHANCE = 1;

    /** A slow node ranks as one that has failed so often. */
    private static final int LAST_RESORT = FAILURES_BY_CHANCE + 1;

    private static final Logger LOG = LoggerFactory.getLogger(VoterReconfigurer.class);

    private final Term term;
    private final CurrentPolicy policy;
    private final ChangeAudit audit;
    private final VoterDisk disk;
    private final Calls calls;
    private final AwakeClock clock;
    private final WeakVoters weak;
    /** What each replica's node last said of it. */
    private final Map<VoterId, Boolean> serves = new HashMap<>();

    private final Map<VoterId, Long> absentSinceMs = new HashMap<>();
    /** The nodes that have refused a connection, and have not been heard from since. */
    private final Set<Address> refusing = ConcurrentHashMap.newKeySet();
    /** The nodes that a recovery has given up, and that have not been heard from since. */
    private final Set<Address> givenUp = new HashSet<>();

    /** The replicas whose folders have turned up at other addresses. */
    private final Set<VoterId> moved = new HashSet<>();

    /** The replicas that are not on their nodes' disks. */
    private final Set<VoterId> gone = new HashSet<>();

    /** How many times in a row each node has failed to take a replica, or to catch up with it. */
    private final Map<Address, Integer> failedOffers = new HashMap<>();

    private final DistinctLog log = new DistinctLog();
    private final Set<Address> leaving = new HashSet<>();
    private volatile List<VoterId> replicas;
    private boolean changing;
    private @Nullable VoterId offered;

    /** The node that is to get a replica in the latest change to have been prepared. */
    private @Nullable Address nominee;
    /** Completes when the node has answered the latest offer. */
    private volatile CompletableFuture<?> offerAnswered = CompletableFuture.completedFuture(null);

    private CatchUpWatch catchUp = new CatchUpWatch(0, ABANDON_AFTER_MS, 0);
    private long retryAtMs;
    private @Nullable Idle idle;

    /** What the latest look at the replicas had before it, if that found nothing to do. */
    private record Idle(Roster roster, List<VoterId> replicas, Map<VoterId, Boolean> serves, long untilMs) {}

    public VoterReconfigurer(
            Term term,
            CurrentPolicy policy,
            ChangeAudit audit,
            VoterDisk disk,
            Calls calls,
            AwakeClock clock,
            Supplier<Ratings> ratings) {
        this.policy = policy;
        this.audit = audit;
        this.disk = disk;
        this.term = term;
        this.calls = calls;
        this.clock = clock;
        this.weak = new WeakVoters(term.voter(), ratings, clock);
        this.replicas = term.voter().configuration().all();
    }

    /** May be called from any thread. */
    public List<Address> addresses() {
        return replicas.stream().map(VoterId::address).distinct().toList();
    }

    /** See {@link idem.cluster.protocol.View#nextVoters}. */
    public List<Address> nextAddresses() {
        return policy.expected();
    }

    /** See {@link ChangeAudit#awaitsCopies}. */
    public boolean awaitsCopies() {
        return audit.awaitsCopies();
    }

    /** Says whether a node has a replica in a pair, which bears no loss, and neither does a change from or to one. */
    public boolean isNeededAt(Address node) {
        VoterConfiguration configuration = term.voter().configuration();
        return Stream.of(configuration.replicas(), configuration.outgoing())
                .anyMatch(list -> list.size() == 2
                        && list.stream().anyMatch(replica -> replica.address().equals(node)));
    }

    /** Says whether an address has a replica that is about to be dropped, since no node has joined there. */
    public boolean isToBeDroppedAt(Address node, Roster roster) {
        return roster.serverAt(node).isEmpty()
                && replicas.stream().anyMatch(replica -> replica.address().equals(node) && hasLeft(replica, roster));
    }

    /** Says whether this voter, which is alone, would wait for a node's answer if it restarted now. */
    public boolean isPartner(Address node) {
        // The note of an offer may still be on its way to the disk.
        boolean beingNoted = offered != null && offered.address().equals(node);
        return term.voter().configuration().all().size() == 1
                && (beingNoted || disk.partner().filter(node::equals).isPresent());
    }

    public Reply hear(Request.HoldsReplica report) {
        heard(report.node(), report.serving());
        refusing.remove(report.node());
        givenUp.remove(report.node());
        replicas.stream()
                .filter(replica -> report.held().contains(replica.id())
                        && !replica.address().equals(report.node()))
                .forEach(moved::add);
        gone.removeIf(replica -> replica.address().equals(report.node()));
        replicas.stream()
                .filter(replica -> replica.address().equals(report.node())
                        && !report.held().contains(replica.id()))
                .forEach(gone::add);
        List<String> retired = retired(report.held());
        return new Reply.Retired(retired, term.watermark());
    }

    /** May be called from any thread. */
    public void refused(Address node) {
        refusing.add(node);
    }

    private void heard(Address node, List<String> servingReplicas) {
        if (offered != null && servingReplicas.contains(offered.id())) {
            catchUp.serves(clock.millis(), term.voter().bytesTakenBy(offered));
        }
        for (VoterId replica : replicas) {
            if (replica.address().equals(node)) {
                serves.put(replica, servingReplicas.contains(replica.id()));
            }
        }
    }

    /** Gives up the replica at an address even if no spare can take it. That lapses once a node there is live and not draining. */
    public void release(Address address) {
        leaving.add(address);
    }

    /** Has these nodes' replicas dropped as soon as the nodes are suspected, or the next restart would wait for them again. */
    public void giveUp(Set<Address> nodes) {
        givenUp.addAll(nodes);
    }

    /** Says whether a draining node still leads, or has a replica, though another node could take that over. */
    public boolean isYetToRelieve(Address node, Roster roster) {
        List<VoterId> serving =
                replicas.stream().filter(replica -> !isLost(replica, roster)).toList();
        boolean hasHeir = node.equals(term.leader().address())
                && serving.stream().anyMatch(replica -> !isDraining(replica, roster));
        return hasHeir
                || (addresses().contains(node)
                        && (changing
                                || spares(serving, roster, this::hasWaited)
                                        .findAny()
                                        .isPresent()));
    }

    public boolean isSettled(Roster roster) {
        return !changing
                && term.voter().committedConfiguration().isPresent()
                && weak.haveAllFollowed(replicas)
                && replicas.stream().allMatch(replica -> serves.containsKey(replica) && !isLost(replica, roster))
                && replicas.stream()
                        .noneMatch(replica -> isSurplus(replica, replicas, roster)
                                || isInCrowdedZone(replica, replicas, roster, _ -> true))
                && (replicas.size() >= VoterId.MOST
                        || spares(replicas, roster, _ -> true).findAny().isEmpty());
    }

    /**
     * Picks out the replicas that can never vote again. One made in a later term is unknown here, not retired: this leader
     * may have been deposed without knowing it.
     */
    private List<String> retired(List<String> held) {
        return term.voter()
                .committedConfiguration()
                .map(configuration -> held.stream()
                        .filter(id -> VoterId.termOf(id) <= term.leader().term())
                        .filter(id -> offered == null || !offered.id().equals(id))
                        .filter(id -> configuration.replicas().stream()
                                .noneMatch(replica -> replica.id().equals(id)))
                        .toList())
                .orElse(List.of());
    }

    public void tick(Roster roster) {
        replicas = term.voter().configuration().all();
        abandonDeadOffer(roster);
        if (idle != null
                && clock.millis() < idle.untilMs
                && idle.equals(new Idle(roster, replicas, serves, idle.untilMs))) {
            return;
        }
        idle = null;
        leaving.removeIf(address -> roster.at(address).filter(NodeRecord::stays).isPresent());
        absentSinceMs.keySet().removeIf(replica -> !replicas.contains(replica) || isLive(replica, roster));
        replicas.stream()
                .filter(replica -> !isLive(replica, roster))
                .forEach(replica -> absentSinceMs.putIfAbsent(replica, clock.millis()));
        weak.follow(replicas, roster);
        if (changing
                || roster.leaderHistory().forkedAt() != null
                || clock.millis() < retryAtMs
                || term.voter().committedConfiguration().isEmpty()) {
            return;
        }
        if (!mend(roster)) {
            audit.end();
            idle = new Idle(roster, replicas, Map.copyOf(serves), clock.millis() + IDLE_MS);
        }
    }

    /** Works towards the next change of the replicas, and says whether there is one. */
    private boolean mend(Roster roster) {
        List<VoterId> lost =
                replicas.stream().filter(replica -> isLost(replica, roster)).toList();
        List<VoterId> serving =
                replicas.stream().filter(replica -> !lost.contains(replica)).toList();
        Optional<VoterId> heir = heir(serving, roster);
        if (heir.isPresent()) {
            changing = true;
            var _ = term.voter().handOver(heir.get()).whenCompleteAsync((_, _) -> pause(), term.loop());
            return false;
        }
        if (!lost.isEmpty() && lost.stream().allMatch(replica -> mayYetWake(replica, serving, roster))) {
            return false;
        }
        // A node that is slow, or keeps failing to take a replica, is asked only when nothing else can be done.
        Optional<Boolean> change = addReplica(lost, serving, roster, FAILURES_BY_CHANCE)
                .or(() -> Optional.of(drop(lost, serving, roster)).filter(drops -> drops))
                .or(() -> Stream.concat(failedOffers.values().stream(), Stream.of(LAST_RESORT))
                        .distinct()
                        .sorted()
                        .flatMap(failures -> addReplica(lost, serving, roster, failures).stream())
                        .findFirst())
                .or(() -> relieveAWeakOne(serving, roster));
        if (change.isEmpty() && replicas.size() == 1) {
            forgetPartner();
        }
        return change.orElse(false);
    }

    /** Picks the replica that should lead in this one's place, if any should. */
    private Optional<VoterId> heir(List<VoterId> serving, Roster roster) {
        VoterId own = term.voter().replica();
        boolean drains = isDraining(own, roster);
        if (!drains && roster.serverAt(own.address()).filter(weak::isSlow).isEmpty()) {
            return Optional.empty();
        }
        List<VoterId> heirs = othersOf(serving)
                .filter(replica -> serves.containsKey(replica) && !isDraining(replica, roster))
                .toList();
        return heirs.stream()
                .filter(replica -> !weak.trails(replica)
                        && roster.serverAt(replica.address())
                                .filter(weak::isKnownToBeWell)
                                .isPresent())
                .findFirst()
                .or(() -> heirs.stream().filter(_ -> drains).findFirst());
    }

    /** A silence of seconds is waited out, unless the group could then bear no other loss. */
    private boolean mayYetWake(VoterId replica, List<VoterId> serving, Roster roster) {
        return serving.size() > replicas.size() / 2 + 1
                && absentSinceMs.containsKey(replica)
                && !hasBeenAwayFor(WeakVoters.PATIENCE_MS, replica)
                && serves.getOrDefault(replica, true)
                && !isDead(replica)
                && !weak.isWeak(replica)
                && !isLeaving(replica, roster)
                && !isDraining(replica, roster);
    }

    /** Works towards a well node's taking the place of a weak replica. It says whether that can be, if there are both. */
    private Optional<Boolean> relieveAWeakOne(List<VoterId> serving, Roster roster) {
        return othersOf(serving)
                .filter(weak::isWeak)
                .flatMap(out -> reliefOf(out, serving, roster).stream().map(taker -> {
                    if (weak.trails(out)) {
                        // It passes the test of speed, and so would be the next spare.
                        failedOffers.merge(out.address(), LAST_RESORT, Math::max);
                    }
                    return change(out, taker.address(), serving, roster);
                }))
                .findFirst();
    }

    /** A weak replica is better than one that leaves the zones less evenly covered. */
    private Optional<NodeRecord> reliefOf(VoterId out, List<VoterId> serving, Roster roster) {
        List<VoterId> staying =
                serving.stream().filter(replica -> !replica.equals(out)).toList();
        int outgoing = disksOf(List.of(out), roster).stream().findAny().orElse(-1);
        return spare(staying, roster, node -> node.disk() != outgoing && isFit(node, FAILURES_BY_CHANCE))
                .filter(taker -> {
                    List<Integer> next = new ArrayList<>(disksOf(staying, roster));
                    next.add(taker.disk());
                    return !policy.of(roster).isInCrowdedZone(taker.disk(), next, disk -> disk == outgoing);
                });
    }

    private boolean isFit(NodeRecord node, int mostFailures) {
        return hasWaited(node)
                && Math.max(weak.isSlow(node) ? LAST_RESORT : 0, failedOffers.getOrDefault(node.address(), 0))
                        <= mostFailures;
    }

    /** Works towards a new replica on a node that has failed at most so often. It says whether that can be, if there is such a node. */
    private Optional<Boolean> addReplica(List<VoterId> lost, List<VoterId> serving, Roster roster, int mostFailures) {
        Predicate<NodeRecord> fit = node -> isFit(node, mostFailures);
        VoterId out = Stream.concat(
                        lost.stream(), othersOf(serving).filter(replica -> isMisplaced(replica, serving, roster, fit)))
                .findFirst()
                .orElse(null);
        Optional<NodeRecord> spare =
                out != null || replicas.size() < VoterId.MOST ? spare(serving, roster, fit) : Optional.empty();
        // With no spare, a draining node has a new replica in place of one that has closed.
        Optional<NodeRecord> taker = spare.or(() -> lost.stream()
                .filter(replica -> !isLeaving(replica, roster) && !isSurplus(replica, serving, roster))
                .flatMap(replica -> roster.serverAt(replica.address()).stream())
                .filter(fit.and(NodeRecord::isLive))
                .findFirst());
        // An even group is the better for one more replica, and a silent one may yet wake.
        boolean grows = replicas.size() % 2 == 0 && out != null && lost.contains(out) && !isLeaving(out, roster);
        return taker.map(NodeRecord::address).map(address -> {
            // A node that has lost a replica takes the new one in that replica's place, not beside it.
            VoterId replaced = lost.stream()
                    .filter(replica -> replica.address().equals(address))
                    .findAny()
                    .orElse(grows ? null : out);
            return change(replaced, address, serving, roster);
        });
    }

    private boolean drop(List<VoterId> lost, List<VoterId> serving, Roster roster) {
        return Stream.concat(lost.stream(), othersOf(serving))
                .filter(replica ->
                        isLeaving(replica, roster) || isSurplus(replica, serving, roster) || isPastWaitingFor(replica))
                .findFirst()
                .map(replica -> change(replica, null, serving, roster))
                .orElse(false);
    }

    private Stream<VoterId> othersOf(List<VoterId> serving) {
        return serving.stream().filter(replica -> !replica.equals(term.voter().replica()));
    }

    /**
     * Ratis gives up on a new replica that has died only when it is idle, and allows no other change until then. Stepping
     * down is the one way to call the change off. The ledger tells the next leader whose fault that was.
     */
    private void abandonDeadOffer(Roster roster) {
        if (offered != null && !isLive(offered, roster)) {
            // Until the node has answered, nothing is logged, and the offer can simply be given up.
            offerAnswered.completeExceptionally(new IOException(offered.address() + " is suspected"));
        }
        if (offered != null && catchUp.expires(clock.millis(), stretched(0, offered))) {
            LOG.info("the new replica at {} does not serve, so this leader steps down", offered.address());
            var _ = term.loop()
                    .limit(countForfeits(offered, roster, forfeits -> forfeits + 1), Timeouts.ANSWER)
                    .whenComplete((_, _) -> {
                        var _ = term.voter().handOver(null);
                    });
        }
    }

    private CompletableFuture<?> countForfeits(VoterId replica, Roster roster, IntUnaryOperator count) {
        NodeRecord node = roster.serverAt(replica.address()).orElse(null);
        return node == null || count.applyAsInt(node.forfeits()) == node.forfeits()
                ? CompletableFuture.completedFuture(null)
                : term.commit(new Entry.Forfeit(node.disk(), count.applyAsInt(node.forfeits())));
    }

    private static boolean isDraining(VoterId replica, Roster roster) {
        return roster.serverAt(replica.address()).filter(NodeRecord::draining).isPresent();
    }

    private static boolean isLive(VoterId replica, Roster roster) {
        return roster.serverAt(replica.address()).filter(NodeRecord::isLive).isPresent();
    }

    private boolean isLost(VoterId replica, Roster roster) {
        boolean absent = roster.serverAt(replica.address())
                .map(node -> !node.isLive())
                .orElseGet(() -> clock.millis() > stretched(TIME_TO_JOIN_MS, replica) || hasLeft(replica, roster));
        return !replica.equals(term.voter().replica()) && (absent || !serves.getOrDefault(replica, true));
    }

    /** A dead one of three also goes if another is to be removed, which could not be done beside it. */
    private boolean isPastWaitingFor(VoterId replica) {
        if (replicas.size() == 3 && addresses().stream().noneMatch(leaving::contains)) {
            return hasBeenAwayFor(SERVER_AWAY_MS, replica);
        }
        return replicas.size() % 2 == 1 && isDead(replica);
    }

    private boolean isDead(VoterId replica) {
        return hasBeenAwayFor(refusing.contains(replica.address()) ? 0 : DEAD_AFTER_MS, replica);
    }

    private boolean hasBeenAwayFor(long timeMs, VoterId replica) {
        Long sinceMs = absentSinceMs.get(replica);
        return sinceMs != null && clock.millis() - sinceMs >= timeMs;
    }

    private boolean isMisplaced(VoterId replica, List<VoterId> serving, Roster roster, Predicate<NodeRecord> fit) {
        return isDraining(replica, roster)
                || isSurplus(replica, serving, roster)
                || isInCrowdedZone(replica, serving, roster, fit);
    }

    private boolean isInCrowdedZone(VoterId replica, List<VoterId> serving, Roster roster, Predicate<NodeRecord> fit) {
        return roster.serverAt(replica.address())
                .filter(node ->
                        policy.of(roster).isInCrowdedZone(node.disk(), disksOf(serving, roster), byDisk(fit, roster)))
                .isPresent();
    }

    private boolean isSurplus(VoterId replica, List<VoterId> serving, Roster roster) {
        List<VoterId> others =
                serving.stream().filter(other -> !other.equals(replica)).toList();
        return roster.serverAt(replica.address())
                .filter(node -> policy.of(roster).isSurplusReplica(node.disk(), disksOf(others, roster)))
                .isPresent();
    }

    private boolean isLeaving(VoterId replica, Roster roster) {
        return roster.serverAt(replica.address())
                .map(node -> ((node.draining() || !node.isLive()) && leaving.contains(replica.address()))
                        || (!node.isLive() && givenUp.contains(replica.address())))
                .orElseGet(() -> hasLeft(replica, roster));
    }

    /**
     * Says, of a replica with no node at its address, whether that was removed or has moved. If not, it has yet to join, as a
     * founder may, and one of a pair that took its replica on moving there.
     */
    private boolean hasLeft(VoterId replica, Roster roster) {
        return (VoterId.termOf(replica.id()) > 0 && replicas.size() > 2)
                || moved.contains(replica)
                || roster.disks().stream().anyMatch(node -> node.address().equals(replica.address()));
    }

    /** Draws among the faster ones, and keeps to one that is getting its copies. If it is not, any other may do better. */
    private Optional<NodeRecord> spare(List<VoterId> serving, Roster roster, Predicate<NodeRecord> fit) {
        List<NodeRecord> spares = spares(serving, roster, fit).toList();
        Optional<NodeRecord> drawn =
                spares.stream().filter(node -> node.address().equals(nominee)).findAny();
        if (spares.isEmpty() || (drawn.isPresent() && audit.isAdvancing())) {
            return drawn;
        }
        List<NodeRecord> among = drawn.isPresent() ? spares : weak.fasterOf(spares);
        return Optional.of(among.get(term.loop().random().nextInt(among.size())));
    }

    private Stream<NodeRecord> spares(List<VoterId> serving, Roster roster, Predicate<NodeRecord> fit) {
        return policy.of(roster)
                .spares(disksOf(serving, roster), replicas.size(), byDisk(fit, roster))
                .map(spare -> roster.disk(spare.id()).orElseThrow());
    }

    private static IntPredicate byDisk(Predicate<NodeRecord> fit, Roster roster) {
        return disk -> roster.disk(disk).filter(fit).isPresent();
    }

    /** A forfeit ends a term, so the wait is counted from the start of this one. */
    private boolean hasWaited(NodeRecord spare) {
        return spare.forfeits() == 0
                || clock.millis() >= FIRST_BACK_OFF_MS << Math.min(spare.forfeits() - 1, MOST_DOUBLINGS);
    }

    private static List<Integer> disksOf(List<VoterId> replicas, Roster roster) {
        return replicas.stream()
                .flatMap(replica -> roster.serverAt(replica.address()).stream())
                .map(NodeRecord::disk)
                .toList();
    }

    /** A configuration counts as soon as it is logged, so one that lacks a working majority would end the group. Says whether this one has that. */
    private boolean change(@Nullable VoterId out, @Nullable Address taker, List<VoterId> serving, Roster roster) {
        List<VoterId> next = new ArrayList<>(replicas);
        next.remove(out);
        int added = taker == null ? 0 : 1;
        long working = next.stream()
                .filter(replica -> replica.equals(term.voter().replica())
                        || (serving.contains(replica) && serves.containsKey(replica)))
                .count();
        if (working + added <= (next.size() + added) / 2) {
            return false;
        }
        nominee = taker;
        List<Address> nodes = Stream.concat(next.stream().map(VoterId::address), Stream.ofNullable(taker))
                .distinct()
                .toList();
        Set<Address> emptied =
                next.stream().filter(gone::contains).map(VoterId::address).collect(Collectors.toSet());
        if (audit.allows(nodes, emptied, roster)) {
            VoterId in = taker == null
                    ? null
                    : VoterId.create(term.leader().term(), taker, term.loop().random());
            Optional.ofNullable(in).ifPresent(next::add);
            begin(next, in);
        }
        return true;
    }

    private void begin(List<VoterId> next, @Nullable VoterId in) {
        // The roster may not know yet of a node that has just died.
        CompletableFuture<?> taken = in == null
                ? Quorum.backs(term.voter(), term.leader().term(), new VoterConfiguration(next, List.of()), calls)
                : offer(in);
        changing = true;
        offered = in;
        int forfeits = Optional.ofNullable(in)
                .flatMap(replica -> term.ledger().roster().serverAt(replica.address()))
                .map(NodeRecord::forfeits)
                .orElse(0);
        catchUp = new CatchUpWatch(clock.millis(), ABANDON_AFTER_MS, forfeits);
        var _ = taken.thenComposeAsync(
                        _ -> term.voter().reconfigure(term.leader().term(), next), term.loop())
                .whenCompleteAsync((_, failure) -> changed(next, failure), term.loop());
    }

    private CompletableFuture<?> offer(VoterId replica) {
        CompletableFuture<?> noted =
                replicas.size() == 1 ? keepPartner(replica.address()) : CompletableFuture.completedFuture(null);
        CompletableFuture<?> taken = noted.thenCompose(_ -> sendOffer(replica));
        // A pair that has lost one meanwhile could not end the change, and in a change no moved folder answers for a
        // replica.
        return replicas.size() == 2
                ? taken.thenComposeAsync(
                        _ -> Quorum.confirmsLeader(term.voter(), term.leader().term(), calls), term.loop())
                : taken;
    }

    private CompletableFuture<Reply> sendOffer(VoterId replica) {
        CompletableFuture<Reply> answer = calls.send(
                        replica.address(),
                        new Request.TakeReplica(replica, term.voter().snapshotBytes()),
                        Timeouts.SLOW_ANSWER)
                .copy();
        offerAnswered = answer;
        return answer;
    }

    private void forgetPartner() {
        if (disk.partner().isPresent()) {
            changing = true;
            var _ = keepPartner(null).whenCompleteAsync((_, _) -> pause(), term.loop());
        }
    }

    private CompletableFuture<?> keepPartner(@Nullable Address partner) {
        return Tasks.call(
                () -> {
                    try {
                        disk.keepPartner(partner);
                    } catch (IOException e) {
                        throw new IOException(
                                "a lone voter notes its partner in the cluster's folder, so let it write there: " + e,
                                e);
                    }
                    return true;
                },
                disk.io());
    }

    private void changed(List<VoterId> next, @Nullable Throwable failure) {
        if (failure == null && offered != null) {
            var _ = countForfeits(offered, term.ledger().roster(), _ -> 0);
            failedOffers.remove(offered.address());
        }
        if (failure == null) {
            audit.end();
        } else {
            // A lone voter that could not note its partner would do no better with another.
            if (replicas.size() > 1 || disk.partner().isPresent()) {
                nominee = null;
                Optional.ofNullable(offered)
                        .ifPresent(replica -> failedOffers.merge(replica.address(), 1, Integer::sum));
            }
            pause();
            List<Address> addresses = next.stream().map(VoterId::address).toList();
            log.report("could not make " + addresses + " the voters: " + failure);
        }
        changing = false;
        offered = null;
    }

    private long stretched(long usualMs, VoterId awaited) {
        return usualMs + calls.allowance(awaited.address()).toMillis();
    }

    private void pause() {
        changing = false;
        retryAtMs = clock.millis() + Timeouts.RETRY.toMillis();
    }
}
