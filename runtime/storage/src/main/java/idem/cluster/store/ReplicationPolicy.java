package idem.cluster.store;

import idem.cluster.store.CopyRule.Goal;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says where copies and seats go. It is a pure function of the cluster's membership, and immutable.
 *
 * <p>A durable blob is saved on a majority of the voters, so any majority that keeps the control group going has a copy. One
 * more voter gets it too, so a save need not wait for the slowest, and a voter can be replaced by an empty one without the
 * blob falling below a majority. So does one machine that does not vote, for a recovery from the loss of every voter.
 *
 * <pre>
 * machines                   1  2  3  4  5  6 or more
 * voters that must sync it   1  2  2  3  3  3
 * copies that are kept       1  2  3  4  4  5
 * </pre>
 *
 * A checkpoint can be computed again, so it goes to any three machines, of which two must sync it.
 */
public final class ReplicationPolicy {
    public static final ReplicationPolicy EMPTY = new ReplicationPolicy(List.of(), 0, 0);

    private static final int LEAST_COPIES = 3;
    private static final String ANY_LACK =
            "fewer than %d machines can store any more (%s); free some space, or add nodes";
    private static final String STAYING_LACK =
            "too few undrained machines can store any more (%2$s); free some space, add nodes, or undo a drain";
    private static final String VOTER_LACK = "fewer than %d of the voters' machines can store any more (%s); free some"
            + " space, or drain a full voter, whose seat then passes to a spare node";

    private final Map<Integer, Site> sites = new LinkedHashMap<>();
    private final int machines;
    /** Names a site's failure domain. Two copies in one count as one. */
    private final Function<Site, String> domainOf;

    private final CopyRule quorum;
    private final CopyRule target;
    private final CopyRule drained;
    private final CopyRule checkpointQuorum;
    private final CopyRule checkpointTarget;
    private final CopyRule undrainedCheckpoint;
    private final boolean thin;
    private final int mostCopies;

    /**
     * Counts machines that are merely unreachable too: a node that is cut off must not take itself for a majority.
     *
     * @param unknownVoters how many seats are at addresses where no node has joined; each may be another machine
     * @param awaitedMachines how many of a new cluster's first nodes have yet to join
     */
    public ReplicationPolicy(Collection<Site> known, int unknownVoters, int awaitedMachines) {
        known.forEach(site -> sites.put(site.disk().id(), site));
        machines = machinesOf(sites.keySet()).size();
        // A group that is all on one machine outlives the loss of a disk there, so its results must too.
        boolean byDisk = machines == 1 && known.stream().filter(Site::voter).count() > 1;
        domainOf = byDisk ? site -> String.valueOf(site.disk().id()) : Site::machine;
        int domains = domainsOf(_ -> true).size();
        int copies = Math.clamp(domains + awaitedMachines, 1, LEAST_COPIES);
        int synced = copies / 2 + 1;
        Set<String> voting = domainsOf(Site::voter);
        int voters = voting.size() + unknownVoters;
        int majority = voters == 0 ? 0 : voters / 2 + 1;
        Predicate<Site> stayingVoter = site -> site.voter() && site.stays();
        Goal anyQuorum = goal(_ -> true, synced, ANY_LACK);
        Goal voterQuorum = goal(Site::voter, majority, VOTER_LACK);

        quorum = rule(voterQuorum, ofLive(Site::stays, synced, STAYING_LACK), anyQuorum);
        Goal voterCopies = ofKnown(stayingVoter, majority + 1);
        Goal outsideCopy = ofKnown(site -> site.stays() && !voting.contains(domainOf.apply(site)), 1);
        Goal anyCopies = ofKnown(_ -> true, copies);
        target = rule(voterCopies, voterQuorum, outsideCopy, ofKnown(Site::stays, copies), anyCopies);
        mostCopies = Math.max(anyCopies.domains(), voterCopies.domains() + outsideCopy.domains());

        // A machine that is only down for now stays too.
        Goal survivors = goal(Site::stays, Math.clamp(domainsOf(Site::stays).size(), 1, 2), STAYING_LACK);
        drained = rule(ofLive(stayingVoter, majority, VOTER_LACK), survivors);
        thin = survivors.reachable() < survivors.domains();

        checkpointQuorum = rule(anyQuorum);
        checkpointTarget = rule(anyCopies);
        Goal undrained = goal(Site::stays, copies, STAYING_LACK);
        undrainedCheckpoint = undrained.reachable() < copies ? rule() : rule(undrained);
    }

    /**
     * Returns what must have synced a durable blob before the ledger may name it. A drain does not look at what is saved
     * after it began, so some of that must be on nodes that stay, as far as so many are live.
     */
    public CopyRule quorum() {
        return quorum;
    }

    /** Returns what must have read back a durable blob before a draining node that holds it may stop. */
    public CopyRule afterDrains() {
        return drained;
    }

    /** Says whether some holders are all the copies that a durable blob should have, and all live. Any other is then surplus. */
    public boolean areEnough(Collection<Integer> holders) {
        return holders.stream().allMatch(this::isLive) && target.isMetBy(holders);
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
     * Lists the disks whose nodes may take a seat beside some that are serving. A group that was founded with several seats on
     * one machine is kept up there, for as long as there is no other.
     */
    public Stream<Disk> spares(Collection<Integer> serving, int seats) {
        Set<String> taken = machinesOf(serving);
        boolean crowded = seats > 1 && machines == 1;
        return sites.values().stream()
                .filter(site -> site.live() && site.stays())
                .filter(site -> crowded ? !serving.contains(site.disk().id()) : !taken.contains(site.machine()))
                .map(Site::disk);
    }

    /** Says whether a seat's machine has one of the others, in a group that could do better than to be all on one. */
    public boolean isSurplusSeat(int disk, Collection<Integer> others) {
        Set<String> taken = machinesOf(others);
        return taken.size() > 1 && taken.containsAll(machinesOf(List.of(disk)));
    }

    /** Returns what must have synced a blob before its put completes. */
    CopyRule quorum(RetentionClass shelf) {
        return shelf instanceof RetentionClass.Checkpoint ? checkpointQuorum : quorum;
    }

    /** Returns the copies that a put aims for, and that repair keeps of a durable blob. */
    CopyRule target(RetentionClass shelf) {
        return shelf instanceof RetentionClass.Checkpoint ? checkpointTarget : target;
    }

    CopyRule checkpointTarget() {
        return checkpointTarget;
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
        return new CopyRule(sites, domainOf, goals);
    }

    private Goal goal(Predicate<Site> kind, int wanted, String lack) {
        return new Goal(kind, wanted, domainsOf(kind.and(Site::live)).size(), lack);
    }

    private Goal ofLive(Predicate<Site> kind, int most, String lack) {
        return goal(kind, Math.min(most, domainsOf(kind.and(Site::live)).size()), lack);
    }

    private Goal ofKnown(Predicate<Site> kind, int most) {
        return goal(kind, Math.min(most, domainsOf(kind).size()), ANY_LACK);
    }

    private Set<String> domainsOf(Predicate<Site> kind) {
        return sites.values().stream().filter(kind).map(domainOf).collect(Collectors.toSet());
    }

    private Set<String> machinesOf(Collection<Integer> disks) {
        return disks.stream()
                .flatMap(disk -> Stream.ofNullable(sites.get(disk)))
                .map(Site::machine)
                .collect(Collectors.toSet());
    }
}
