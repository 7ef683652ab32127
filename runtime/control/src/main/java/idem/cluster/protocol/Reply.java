package idem.cluster.protocol;

import idem.cluster.access.Change;
import idem.cluster.access.ChangeIds;
import idem.cluster.ledger.IndexFeed;
import idem.cluster.ledger.LeaderHistory;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.ProgramDigest;
import idem.cluster.ledger.Rewiring;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.Tombstones;
import idem.cluster.logs.LogPage;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.RunSerial;
import idem.cluster.transport.Signed;
import idem.engine.insight.HostView;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import idem.engine.trace.RunTrace;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link Request}. */
public sealed interface Reply {
    record Done() implements Reply {}

    /** The request will not succeed if it is sent again. */
    record Refused(String why) implements Reply {
        public static Refused noSuchRun(long run) {
            return new Refused("there is no run " + run + "; `idem status` lists the runs");
        }
    }

    /** The request should be sent again soon. */
    record NotYet(String why) implements Reply {
        /** A recovery knows a restored group by these words, so they are part of the protocol. */
        public static final NotYet RESTORED =
                new NotYet("the cluster lacks some of what it had saved, as after a restore from a backup,"
                        + " so it serves nobody until `idem cluster recover` has run to its end");

        /** So are these. */
        public static final NotYet UNNOTED = new NotYet(
                "too few of the voters can note their progress in the cluster's folder,"
                        + " or in that of --state; see their logs, and check that the folder answers, has room and is writable");

        /** A caller knows by these that a leader is there, and has not begun the request. */
        public static final NotYet BUSY = new NotYet("the leader has more requests than it can serve");

        /** A client knows by these that the voters need no help. */
        public static final NotYet LED =
                new NotYet("the control group has a leader, which is busy or out of this client's reach");

        /** A node knows by these that it has met another founding of its cluster. */
        public static final NotYet FOUNDED_AGAIN = new NotYet(
                "this cluster was founded again, and this node's data folder"
                        + " is of the other founding; run `idem cluster recover` while it is up, to keep the runs of both");
    }

    /** Names the leader, if the node is in touch with one. */
    record Redirect(@Nullable Leader leader) implements Reply {}

    /** Answers a {@link Request.Since}. The {@code reply} shows nothing that came after the position. */
    record At(LedgerPosition position, Reply reply) implements Reply {}

    /** The ledger lacks something that the client has seen, so its request was not carried out. */
    record Behind() implements Reply {}

    record Raft(byte[] body) implements Reply {}

    /** The report is null if the node has no readable copy of the replica. */
    record Surveyed(@Nullable VoterReport report, CommitWatermark watermark) implements Reply {}

    /** Also names those of its fellow voters that the node has just {@code heard} from. */
    record NodeSurveyed(NodeReport report, List<Address> heard) implements Reply {
        public NodeSurveyed(NodeReport report) {
            this(report, List.of());
        }
    }

    /**
     * Also says whether a recovery has {@code accepted} that the group has gone back. A node that has joined shows neither.
     *
     * @param isCold whether its machine has heard from no leader with these folders since it started, so that the note may have gone back with the data
     */
    record Inherited(NotedProgress note, boolean accepted, boolean isCold) implements Reply {}

    record Counters(Map<String, Long> counters) implements Reply {}

    /**
     * A run that the node has not heard of, or that has stopped, is left out.
     *
     * @param shortage why the node can't store something for a run, or empty
     */
    record Inspected(ProcessMetrics processMetrics, Map<Long, HostView> runs, String shortage) implements Reply {}

    record Log(LogPage page) implements Reply {}

    /** The node has not taken all of the lines, since they are past its limits. */
    record LogFull() implements Reply {}

    record UncopiedLogs(List<String> identities) implements Reply {}

    record Changes(List<Change> records, ChangeIds held) implements Reply {}

    record Revoked(Set<String> serials) implements Reply {}

    record SignedHolds(Signed holds) implements Reply {}

    record Allowance(long millis) implements Reply {}

    /** Answers a {@link Request.WhoIsAwaited}. It names none if the group lacks more than their answers, or nothing. */
    record Awaited(List<Address> nodes) implements Reply {}

    record Identified(NodeIdentity who) implements Reply {}

    /** The view is the leader's latest, without the records that the request says are held. It may be from just before the node joined. The nonces are of all leaders, and the replicas are the group's. */
    record Joined(NodeRecord self, View view, CommitWatermark watermark, Set<Long> nonces, List<VoterId> replicas)
            implements Reply {
        /** See {@link View#completedBy}. */
        public Joined completedBy(Collection<NodeRecord> earlier) {
            return new Joined(self, view.completedBy(earlier), watermark, nonces, replicas);
        }
    }

    /** Names those of the node's replicas that have left the group for good. The watermark is past their leaving. */
    record Retired(List<String> replicas, CommitWatermark watermark) implements Reply {}

    /** What comes of a {@link Request.Submit}. */
    sealed interface Admission extends Reply {}

    /** The node's watermark is of a history that a recovery has ended. It must set its replicas aside, and join again. */
    record Superseded() implements Reply {}

    /**
     * The node's folder and that of a live node are copies of one, so it can join only as a new disk.
     *
     * @param wanted whether it knows what the ledger may lack
     * @param twinIsNeeded whether the other is one of two voters, and so must not be stopped
     */
    record Copied(Address twin, boolean wanted, boolean twinIsNeeded) implements Reply {}

    record Submitted(long run, RunSerial serial) implements Admission {}

    /** A node is wiring the program, and goes on for as long as the submission is sent again and again. */
    record StillWiring() implements Admission {}

    /** Too few machines hold these blobs of the submission, which may be made again once more do. */
    record StoreAgain(List<BlobRef> blobs) implements Admission {}

    /**
     * The results are those after the known ones, in the order saved; if there are very many, only the first of them. The voters let a waiting
     * client follow the cluster as its nodes are replaced.
     *
     * @param agesMs for each result, how long the leader has had it in its ledger, or 0 if it does not know
     */
    record Watched(RunStatus status, List<SavedResult> results, List<Integer> agesMs, List<Address> voters)
            implements Reply {}

    record Traced(RunTrace trace) implements Reply {}

    record Status(ClusterStatus status) implements Reply {}

    record Located(List<Integer> holders) implements Reply {}

    /** It is not {@code sure} while a node that is just starting may yet turn out to have them. */
    record Unreachable(List<String> names, boolean sure) implements Reply {}

    record Listed(RunListing run) implements Reply {}

    record SmallListings(List<RunListing> runs) implements Reply {}

    /**
     * Gives an index what it lacks.
     *
     * @param at the ledger from which it was worked out
     * @param tombstones null if they are the same as at the last answer
     * @param isReportTaken whether the request had a report that is known to leave out no run on which the index differs
     * @param knowsAll whether the ledger knows all that is in that report
     */
    record IndexUpdates(
            LeaderHistory.Point at,
            IndexFeed.Answer answer,
            @Nullable Tombstones tombstones,
            boolean isReportTaken,
            boolean knowsAll)
            implements Reply {}

    /** The disk's number is -1 until the node has joined. */
    record Whereabouts(ClusterGeneration generation, int disk) implements Reply {}

    record Intact(List<String> hashes) implements Reply {}

    record Inventory(Whereabouts node, DiskContents contents, int parts) implements Reply {}

    record Weighed(Load load) implements Reply {}

    record Rewired(Rewiring rewiring, ProgramDigest digest) implements Reply {}

    /** The submission's key belongs to a run of another program or input. */
    record KeyTaken(String why) implements Admission {}

    /** A program that its client has not wired, or its input, has a fault that any node would find. */
    record Unfit(String why, boolean isRefusedByCheck) implements Admission {}
}
