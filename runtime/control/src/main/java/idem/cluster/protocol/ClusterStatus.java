package idem.cluster.protocol;

import idem.cluster.ledger.CommandId;
import idem.cluster.ledger.Deletions;
import idem.cluster.ledger.HoldsAndCancels;
import idem.cluster.ledger.LeaderHistory;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NumberRanges;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunSerials;
import idem.cluster.ledger.Safeguards;
import idem.cluster.ledger.SubmitStamp;
import idem.cluster.ledger.Tombstones;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.Secrets;
import idem.engine.run.Phase;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The cluster as its leader sees it. An <em>outline</em> costs little however many runs there are, since it describes only those that
 * were asked for, and counts no {@code copies}.
 *
 * @param processes see {@link idem.cluster.ledger.Roster}
 * @param voters where the control group's replicas are
 * @param nextVoters see {@link View#nextVoters}
 * @param groupIsWhole whether every replica is serving, with no change under way
 * @param keptRuns all the runs that have serials, of which an outline describes only some
 * @param lastRun the highest number that a run has had
 * @param forgottenRuns the runs that some disk knows, and the control group does not
 * @param behind the identities of runs that the control group knows, but with fewer results than a disk, or without their end
 * @param keepMs see {@link idem.cluster.ledger.RetentionRule#keepMs}
 * @param suspension see {@link Deletions#suspension}
 * @param doubtedUpTo see {@link Deletions#doubtedUpTo}
 * @param version of the ledger
 * @param slowNodes those that are rated slow, and so are given no work
 * @param revoked the serials that the leader knows to be revoked
 */
public record ClusterStatus(
        ClusterGeneration generation,
        Leader leader,
        List<NodeRecord> processes,
        List<Address> voters,
        List<Address> nextVoters,
        boolean groupIsWhole,
        CopyStatus copies,
        List<RunStatus> runs,
        RunSerials keptRuns,
        long lastRun,
        List<Forgotten> forgottenRuns,
        List<String> behind,
        Tombstones tombstones,
        long keepMs,
        boolean retentionAwaitsArchive,
        long suspension,
        long doubtedUpTo,
        LeaderHistory leaderHistory,
        long version,
        List<Integer> slowNodes,
        Set<String> revoked) {
    /** A run as a disk knows it. Another may have been given its number since. */
    public record Forgotten(long number, String identity) {
        /** Says why a name that fits this run can't be taken to mean one of the cluster's. */
        public String doubt() {
            return "that may mean run " + identity + ", which a disk knows and the cluster has forgotten;"
                    + " run `idem cluster recover`";
        }
    }

    /** Says whether the cluster bears the loss of any minority of its voters: all are serving, a majority has each blob, and no lost copy is still to be made again. */
    public boolean settled() {
        return groupIsWhole && copies.underReplicated() == 0;
    }

    /** Returns the numbers of the runs that have been deleted. Another history may have given one to another run. */
    public NumberRanges deleted() {
        return tombstones.numbers();
    }

    public boolean deletionsAreSuspended() {
        return suspension != Deletions.NOT_SUSPENDED && doubtedUpTo == 0;
    }

    /** Says which runs the retention rule spares since a start from cold, if any. */
    public Optional<String> doubtAboutHolds() {
        return keepMs > 0
                        && runs.stream()
                                .anyMatch(run ->
                                        run.id() <= doubtedUpTo && run.hold().isEmpty())
                ? Optional.of(
                        "the retention rule spares the runs up to number " + doubtedUpTo
                                + ", since most voters' machines have started from cold, and would have forgotten holds if they were restored")
                : Optional.empty();
    }

    /** Lists the runs that have a hold which is {@link idem.cluster.ledger.Holds#isInDoubt in doubt}. */
    public List<RunStatus> doubtfullyHeld() {
        return runs.stream()
                .filter(run -> tombstones.holds().isInDoubt(run.identity()))
                .toList();
    }

    /** Returns what a witness keeps for a recovery. */
    public HoldsAndCancels holdsAndCancels() {
        SortedMap<String, RunListing.Stop> cancelled = new TreeMap<>();
        runs.stream()
                .filter(run -> run.phase() == Phase.CANCELLED)
                .forEach(run -> cancelled.put(
                        run.identity(), new RunListing.Stop(Phase.CANCELLED, null, run.error(), run.results())));
        return new HoldsAndCancels(tombstones.holds(), cancelled);
    }

    public Safeguards safeguards() {
        return tombstones.safeguards();
    }

    public SubmitStamp stamp() {
        return new SubmitStamp(leaderHistory.latestNonce(), lastRun, deleted().count());
    }

    /** Lists the identities of the forgotten runs. */
    public List<String> forgotten() {
        return forgottenRuns.stream().map(Forgotten::identity).toList();
    }

    /** Says why a number may not mean the cluster's run of that number, if it may not. */
    public Optional<String> doubtAboutNumber(long run) {
        return forgottenRuns.stream()
                .filter(other -> other.number() == run)
                .map(Forgotten::doubt)
                .findFirst();
    }

    /** Says why the cluster may list too few results of a run, or the wrong end, if it may. */
    public Optional<String> doubtAboutResults(RunStatus run) {
        if (behind.contains(run.identity())) {
            return Optional.of("a disk knows more of run " + run.id() + " than this; run `idem cluster recover`");
        }
        return runs.stream().anyMatch(now -> hasGrownSinceItStopped(run, now))
                ? Optional.of("a recovery has just added to run " + run.id() + "; ask again")
                : Optional.empty();
    }

    /** Says whether what an archive was given of a run is still all that there is to keep. A dispute may have changed only its error. */
    public boolean hasNothingToAddTo(RunStatus archived) {
        return doubtAboutResults(archived).isEmpty()
                && runs.stream()
                        .noneMatch(now -> now.identity().equals(archived.identity())
                                && !now.error().equals(archived.error()));
    }

    /** Lists the nodes as operators know them, which is without servers' attached workers. */
    public List<NodeRecord> nodes() {
        return processes.stream().filter(node -> !node.address().isAttached()).toList();
    }

    public List<NodeRecord> live() {
        return nodes().stream().filter(NodeRecord::isLive).toList();
    }

    public List<NodeRecord> liveProcesses() {
        return processes.stream().filter(NodeRecord::isLive).toList();
    }

    /** Returns the process that runs a node's shards, unless that is a worker which has yet to join. */
    public Optional<NodeRecord> computingFor(NodeRecord node) {
        return node.computes() ? Optional.of(node) : node.workerAmong(processes);
    }

    /** Says whether all of a node's processes are live. */
    public boolean isWhollyLive(NodeRecord node) {
        return node.isLive() && computingFor(node).filter(NodeRecord::isLive).isPresent();
    }

    private static boolean hasGrownSinceItStopped(RunStatus seen, RunStatus now) {
        return now.identity().equals(seen.identity())
                && seen.phase() != Phase.RUNNING
                && now.phase() != Phase.RUNNING
                && (now.results() > seen.results() || (now.results() == seen.results() && now.phase() != seen.phase()));
    }

    /** Names a change that is first sent after this status. */
    public CommandId newCommandId() {
        return new CommandId(Secrets.drawLong(), generation, version);
    }
}
