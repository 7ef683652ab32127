package idem.cluster.store;

import idem.cluster.store.CopyRule.Goal;
import idem.cluster.transport.Address;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says where copies and replicas go. It is a pure function of the cluster's membership, and immutable.
 *
 * <p>A durable blob is saved on a majority of the voters, so any majority that keeps the control group going has a copy. One
 * more voter gets it too, so a save need not wait for the slowest, and a voter can be replaced by an empty one without the
 * blob falling below a majority. So does one machine that does not vote, for a recovery from the loss of every voter.
 * While a change of the voters is prepared, a majority of the next voters gets it as well.
 *
 * <pre>
 * machines                   1  2  3  4  5  6 or more
 * voters that must sync it   1  2  2  3  3  3
 * copies that are kept       1  2  3  4  4  5
 * </pre>
 *
 * A checkpoint can be computed again, so it goes to any three machines, of which two must sync it. Only those go to workers,
 * so the table counts servers. Where nodes name their zones, replicas and copies are spread over those too.
 */
public final class ReplicationPolicy {
    public static final ReplicationPolicy EMPTY = new ReplicationPolicy(List.of(), 0, 0);

    private static final int LEAST_COPIES = 3;
    private static final int MOST_REPLICAS = 5;
    private static final int MOST_NODES_PER_VOTER = 5;
    private static final String ANY_LACK =
            "fewer than %d machines can store any more (%s); free some space, or add nodes";
    private static final String STAYING_LACK =
            "too few undrained machines can store any more (%2$s); free some space, add nodes, or undo a drain";
    private static final String VOTER_LACK = "fewer than %d of the voters' machines can store any more (%s); free some"
            + " space, or drain a full voter, whose replica then passes to a spare node";

    private static final String ZONE_LACK = "voters in fewer than %d zones can store any more (%s); free some space";

    private final Map<Integer, Site> sites = new LinkedHashMap<>();
    private final int machines;
    private final int zones;
    /** Names a site's failure domain. Two copies in one count as one. */
    private final Function<Site, String> domainOf;

    private final CopyRule quorum;
    private final CopyRule nextQuorum;
    private final CopyRule target;
    private final CopyRule drained;
    private final CopyRule surviving;
    private final CopyRule checkpointQuorum;
    private final CopyRule checkpointTarget;
    private final CopyRule undrainedCheckpoint;
    private final CopyRule drainedCheckpoint;
    private final CopyRule repairedCheckpoint;
    private final CopyRule checkpointAfterLoss;
    private final CopyRule securedFallback;
    private final CopyRule repairedFallback;
    private final boolean fewNodes;
    private final boolean thin;
    private final int mostCopies;

    /** Makes the policy of a cluster whose voters are not about to change. */
    public ReplicationPolicy(Collection<Site> known, int unknownVoters, int awaitedMachines) {
        this(known, unknownVoters, awaitedMachines, List.of());
    }

    /**
     * Counts machines that are merely unreachable too: a node that is cut off must not take itself for a majority.
     *
     * @param unknownVoters how many replicas are at addresses where no node has joined; each may be another machine
     * @param awaitedMachines how many of a new cluster's first nodes have yet to join
     * @param nextVoters who votes after the change that the leader is preparing or making, if any
     */
    public ReplicationPolicy(Collection<Site> known, int unknownVoters, int awaitedMachines, List<Address> nextVoters) {
        known.forEach(site -> sites.put(site.disk().id(), site));
        machines = count(Site::server, Site::machine);
        zones = count(Site::server, Site::zone);
        // A group that is all on one machine outlives the loss of a disk there, so its results must too.
        boolean byDisk = machines == 1 && known.stream().filter(Site::voter).count() > 1;
        domainOf = byDisk ? site -> site.disk().address().node().toString() : Site::machine;
        int copies = Math.clamp(count(Site::server, domainOf) + awaitedMachines, 1, LEAST_COPIES);
        int synced = copies / 2 + 1;
        Set<String> voting = known.stream().filter(Site::voter).map(domainOf).collect(Collectors.toSet());
        int voters = voting.size() + unknownVoters;
        int majority = voters == 0 ? 0 : voters / 2 + 1;
        Predicate<Site> stayingVoter = site -> site.voter() && site.stays();
        Predicate<Site> stayingServer = site -> site.server() && site.stays();
        Goal anyQuorum = goal(Site::server, synced, ANY_LACK);
        Goal voterQuorum = goal(Site::voter, majority, VOTER_LACK);

        Predicate<Site> nextVoter =
                site -> site.server() && nextVoters.contains(site.disk().address());
        int unknownNext = nextVoters.size()
                - count(nextVoter, site -> site.disk().address().toString());
        int nextSize = count(nextVoter, domainOf) + unknownNext;
        int nextMajority = nextSize / 2 + 1;
        boolean addsVoter = known.stream().anyMatch(nextVoter.and(site -> !site.voter()));
        nextQuorum = rule(goal(nextVoter, addsVoter ? nextMajority : Math.ceilDiv(nextSize, 2), VOTER_LACK));
        Goal nextCopies = ofLive(nextVoter, nextMajority, VOTER_LACK);
        quorum = rule(inZones(stayingVoter, 2), voterQuorum, ofLive(stayingServer, synced, STAYING_LACK), anyQuorum);
        Goal voterCopies = ofKnown(stayingVoter, majority + 1);
        Goal outsideCopy = ofKnown(stayingServer.and(site -> !voting.contains(domainOf.apply(site))), 1);
        Goal anyCopies = ofKnown(Site::server, copies);
        target = rule(
                inZones(stayingVoter, LEAST_COPIES),
                voterCopies,
                nextCopies,
                voterQuorum,
                outsideCopy,
                ofKnown(stayingServer, copies),
                anyCopies);
        mostCopies = Math.max(anyCopies.domains(), voterCopies.domains() + outsideCopy.domains());

        // A machine that is only down for now stays too.
        Goal survivors = goal(stayingServer, Math.clamp(count(stayingServer, domainOf), 1, 2), STAYING_LACK);
        drained = rule(inZones(stayingVoter, 2), ofLive(stayingVoter, majority, VOTER_LACK), survivors);
        surviving = rule(survivors);
        thin = survivors.reachable() < survivors.domains();

        int layerCopies = Math.clamp(count(_ -> true, domainOf) + awaitedMachines, 1, LEAST_COPIES);
        Goal anyLayers = ofKnown(_ -> true, layerCopies);
        Goal layerZones = inZones(Site::stays, hasDominantZone() ? 1 : 2);
        checkpointQuorum = rule(goal(_ -> true, layerCopies / 2 + 1, ANY_LACK));
        checkpointTarget = rule(layerZones, anyLayers);
        Goal undrained = goal(Site::stays, layerCopies, STAYING_LACK);
        undrainedCheckpoint = undrained.reachable() < layerCopies ? rule() : rule(undrained);
        Goal stayingLayers = ofLive(Site::stays, 2, STAYING_LACK);
        drainedCheckpoint = rule(stayingLayers);
        repairedCheckpoint = rule(layerZones, stayingLayers, anyLayers);
        fewNodes = count(Site::live, domainOf) <= MOST_NODES_PER_VOTER * voters;
        checkpointAfterLoss =
                rule(ofLive(stayingVoter, fewNodes ? 1 : 0, VOTER_LACK), layerZones, stayingLayers, anyLayers);

        Goal serverZones = inZones(stayingServer, 2);
        Goal serverLayers = ofLive(stayingServer, 2, STAYING_LACK);
        Goal anyServer = goal(Site::server, 1, ANY_LACK);
        securedFallback = rule(serverZones, serverLayers, anyServer);
        repairedFallback = rule(serverZones, serverLayers, anyServer, stayingLayers, anyLayers);
    }

    /**
     * Returns what must have synced a durable blob before the ledger may name it. A drain does not look at what is saved
     * after it began, so some of that must be on nodes that stay, as far as so many are live.
     */
    public CopyRule quorum() {
        return quorum;
    }

    /**
     * Returns what must hold a durable blob before the next voters may take over. If none is new, half of them do, since every majority
     * then has it. Otherwise it takes a majority, as saves will, so that the group doesn't grow onto a node that can store nothing.
     */
    public CopyRule nextQuorum() {
        return nextQuorum;
    }

    /** Returns what must have read back a durable blob before a draining node that holds it may stop. */
    public CopyRule afterDrains() {
        return drained;
    }

    /** Says whether a blob's live holders include two machines that stay. Every new result's do, unless the cluster {@link #isThin}. */
    public boolean outlastsDrains(List<Integer> holders) {
        return surviving.isMetBy(holders.stream().filter(this::isLive).toList());
    }

    /** Returns what must hold a checkpoint's layer before a draining node that holds it may stop. */
    public CopyRule checkpointAfterDrains() {
        return drainedCheckpoint;
    }

    /** Says whether every holder of a checkpoint may well go at once, as workers and zones do, so that runs need fallbacks. */
    public boolean needsFallbacks() {
        return zones > 1
                || !sites.values().stream()
                        .allMatch(site -> site.server() || site.disk().address().isAttached());
    }

    /** Says whether a disk is known to be a worker's. */
    boolean isWorker(int disk) {
        Site site = sites.get(disk);
        return site != null && !site.server();
    }

    /** Returns what must hold a fallback's layer, for it to outlive every worker and any one server or zone. */
    public CopyRule securedFallback() {
        return securedFallback;
    }

    /** Says whether some holders are all the copies that a durable blob should have, and all live. Any other is then surplus. */
    public boolean areEnough(Collection<Integer> holders) {
        return holders.stream().allMatch(this::isLive) && target.isMetBy(holders);
    }

    /** Says whether repair would add a copy to these of a durable blob. */
    public boolean wantsMoreThan(Collection<Integer> holders) {
        return target.wantsMoreThan(holders);
    }

    /** Says whether so few of the machines that stay are up that new results may rest on those that leave. */
    public boolean isThin() {
        return thin;
    }

    /** Says whether enough nodes have joined for anything to be saved, were they all up. */
    public boolean canSave() {
        return quorum.isMetBy(sites.keySet());
    }

    public boolean isLive(int disk) {
        Site site = sites.get(disk);
        return site != null && site.live();
    }

    /**
     * Lists the {@code fit} disks whose nodes may take a replica beside some that are serving. A group that was founded with several replicas on
     * one machine is kept up there, for as long as there is no other. Only the zones with the fewest replicas are listed.
     */
    public Stream<Disk> spares(Collection<Integer> serving, int replicas, IntPredicate fit) {
        Set<String> taken = machinesOf(serving);
        boolean crowded = replicas > 1 && machines == 1;
        List<Site> spares = sites.values().stream()
                .filter(site -> site.server()
                        && site.live()
                        && site.stays()
                        && fit.test(site.disk().id()))
                .filter(site -> crowded ? !serving.contains(site.disk().id()) : !taken.contains(site.machine()))
                .toList();
        long fewest = bearsOneReplicaPerZone(zonesOf(serving, Site::stays), site -> site.live() && site.stays())
                ? 0
                : spares.stream()
                        .mapToLong(site -> replicasBeside(site.disk().id(), serving))
                        .min()
                        .orElse(0);
        return spares.stream().map(Site::disk).filter(disk -> replicasBeside(disk.id(), serving) == fewest);
    }

    /** Says whether the {@code serving} replicas would be spread more evenly over the zones if one of them passed to a spare. */
    public boolean isInCrowdedZone(int disk, Collection<Integer> serving, IntPredicate fit) {
        return zones > 1
                && spares(serving, serving.size(), fit)
                        .anyMatch(spare -> replicasBeside(spare.id(), serving) + 1 < replicasBeside(disk, serving));
    }

    /**
     * Says whether a replica's machine has one of the others, in a group that could do better than to be all on one, or its zone has one too many.
     * A server that is down or draining counts towards five replicas only while it has one of five.
     */
    public boolean isSurplusReplica(int disk, Collection<Integer> others) {
        Set<String> taken = machinesOf(others);
        boolean full = count(Site::voter, domainOf) >= MOST_REPLICAS;
        Predicate<Site> counted = site -> (site.live() && site.stays()) || (full && site.voter());
        Site own = sites.get(disk);
        // Draining replicas vote too, but only another that is draining gives way to them.
        List<String> rivals = zonesOf(others, site -> site.stays() || (own != null && own.draining()));
        return (taken.size() > 1 && taken.containsAll(machinesOf(List.of(disk))))
                || (own != null && rivals.contains(own.zone()) && bearsOneReplicaPerZone(rivals, counted));
    }

    /** Says whether a disk has joined and is not retired. */
    boolean isKnown(int disk) {
        return sites.containsKey(disk);
    }

    /**
     * Says whether the repair of a durable blob can wait for holders that are silent. Its live holders must be all that a save,
     * a drain or a change of the voters needs.
     */
    boolean canWaitWith(List<Integer> live) {
        return quorum.isMetBy(live) && !drained.wantsMoreThan(live) && !nextQuorum.wantsMoreThan(live);
    }

    /**
     * Says the same of a checkpoint's layer, which must be able to lose another holder. Among few nodes it never waits: machines
     * that go one after another soon take all of its holders there, and the copies are few.
     */
    boolean layerCanWaitWith(List<Integer> live, boolean ofFallback) {
        return !fewNodes
                && !drainedCheckpoint.wantsMoreThan(live)
                && !(ofFallback && securedFallback.wantsMoreThan(live));
    }

    /** Returns what must have synced a blob before its put completes. */
    CopyRule quorum(RetentionClass retentionClass) {
        return retentionClass instanceof RetentionClass.Checkpoint ? checkpointQuorum : quorum;
    }

    /** Returns the copies that a put aims for, and that repair keeps of a durable blob. */
    CopyRule target(RetentionClass retentionClass) {
        return retentionClass instanceof RetentionClass.Checkpoint ? checkpointTarget : target;
    }

    /**
     * Returns the copies that repair keeps of a committed checkpoint's layer. Machines may go faster than they are missed, so {@code
     * afterLoss} a voter gets one too, unless the voters are too few to take everybody's.
     */
    CopyRule repairedCheckpoint(boolean afterLoss) {
        return afterLoss ? checkpointAfterLoss : repairedCheckpoint;
    }

    CopyRule repairedFallback() {
        return repairedFallback;
    }

    /** Picks the holders to keep. The latest come first, so a disk that was away, and may be again, gives way to its stand-in. */
    List<Integer> toKeep(List<Integer> soundHolders) {
        List<Disk> latestFirst = soundHolders.reversed().stream()
                .flatMap(disk -> Stream.ofNullable(sites.get(disk)))
                .map(Site::disk)
                .toList();
        return target.additions(List.of(), latestFirst).stream().map(Disk::id).toList();
    }

    /** Returns how many copies of a durable blob are made when all goes well. */
    int mostCopies() {
        return mostCopies;
    }

    /** Says whether a checkpoint that was written now would have more live copies, or be on no disk that is draining. */
    boolean wouldImproveCheckpoint(Collection<Integer> holders) {
        return checkpointTarget.wantsMoreThan(
                        holders.stream().filter(this::isLive).toList())
                || !undrainedCheckpoint.isMetBy(holders);
    }

    private CopyRule rule(Goal... goals) {
        return new CopyRule(sites, goals);
    }

    private Goal goal(Predicate<Site> kind, int wanted, String lack) {
        return new Goal(kind, domainOf, wanted, count(kind.and(Site::live), domainOf), lack);
    }

    private Goal ofLive(Predicate<Site> kind, int most, String lack) {
        return goal(kind, Math.min(most, count(kind.and(Site::live), domainOf)), lack);
    }

    private Goal ofKnown(Predicate<Site> kind, int most) {
        return goal(kind, Math.min(most, count(kind, domainOf)), ANY_LACK);
    }

    /** Counts only live zones, since nothing may wait for one that is lost. One zone alone asks for nothing. */
    private Goal inZones(Predicate<Site> kind, int most) {
        int live = count(kind.and(Site::live), Site::zone);
        int wanted = Math.min(most, live);
        return new Goal(kind, Site::zone, wanted > 1 ? wanted : 0, live, ZONE_LACK);
    }

    /** Says whether one zone has over two thirds of the nodes. A copy of every checkpoint would then swamp the others. */
    private boolean hasDominantZone() {
        List<String> ofNodes = sites.values().stream()
                .filter(site -> site.live() && site.stays())
                .map(Site::zone)
                .toList();
        return ofNodes.stream()
                .distinct()
                .anyMatch(zone -> 3 * Collections.frequency(ofNodes, zone) > 2 * ofNodes.size());
    }

    /**
     * Says whether a group should keep to one replica in each zone. Three replicas in three zones outlive any zone. So do five, with
     * two in a zone at most, but the {@code counted} servers may not allow that.
     */
    private boolean bearsOneReplicaPerZone(List<String> replicaZones, Predicate<Site> counted) {
        return replicaZones.stream().distinct().count() >= 3
                && sites.values().stream()
                                .filter(counted.and(Site::server))
                                .collect(Collectors.groupingBy(
                                        Site::zone, Collectors.mapping(domainOf, Collectors.toSet())))
                                .values()
                                .stream()
                                .mapToInt(domains -> Math.min(2, domains.size()))
                                .sum()
                        < MOST_REPLICAS;
    }

    /** Counts the replicas that stay in a disk's zone. */
    private long replicasBeside(int disk, Collection<Integer> replicas) {
        Site site = sites.get(disk);
        return site == null ? 0 : Collections.frequency(zonesOf(replicas, Site::stays), site.zone());
    }

    private List<String> zonesOf(Collection<Integer> replicas, Predicate<Site> counted) {
        return replicas.stream()
                .flatMap(replica -> Stream.ofNullable(sites.get(replica)))
                .filter(counted)
                .map(Site::zone)
                .toList();
    }

    private int count(Predicate<Site> kind, Function<Site, String> domain) {
        return (int) sites.values().stream().filter(kind).map(domain).distinct().count();
    }

    private Set<String> machinesOf(Collection<Integer> disks) {
        return disks.stream()
                .flatMap(disk -> Stream.ofNullable(sites.get(disk)))
                .map(Site::machine)
                .collect(Collectors.toSet());
    }
}
