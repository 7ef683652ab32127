package idem.cluster.protocol;

import idem.cluster.access.Change;
import idem.cluster.access.ChangeIds;
import idem.cluster.ledger.CommandId;
import idem.cluster.ledger.Deletions;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Holds;
import idem.cluster.ledger.HoldsAndCancels;
import idem.cluster.ledger.IdentitySeed;
import idem.cluster.ledger.IndexOutline;
import idem.cluster.ledger.LeaderHistory;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunStart;
import idem.cluster.ledger.Safeguards;
import idem.cluster.ledger.SubmitStamp;
import idem.cluster.ledger.Tombstones;
import idem.cluster.logs.LogPage;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.Role;
import idem.cluster.transport.RunSerial;
import idem.cluster.transport.Signed;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunState;
import idem.verifier.logs.LogMessage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Everything that can be asked of a node. Each may be sent again if its reply is lost. */
public sealed interface Request {
    /**
     * One of Ratis's own calls, as a protocol buffer.
     *
     * @param nonces the {@link idem.cluster.consensus.Replica#nonces} of a candidate or of a relayed log, and otherwise none
     */
    record Raft(String replica, Kind kind, byte[] body, Set<Long> nonces) implements Request {
        public Raft(String replica, Kind kind, byte[] body) {
            this(replica, kind, body, Set.of());
        }

        public enum Kind {
            VOTE,
            /** Is from a candidate that is {@link VoterConfiguration#established} by its own log. */
            VOTE_FOR_ESTABLISHED,
            APPEND,
            /** Is a heartbeat with a part of an entry that is too large for one call. */
            APPEND_PART,
            SNAPSHOT,
            ELECTION,
            /** Is an append from a replica that does not lead, and can't be elected for its log. */
            RELAYED_LOG,
            RELAYED_SNAPSHOT;

            public boolean isRelayed() {
                return this == RELAYED_LOG || this == RELAYED_SNAPSHOT;
            }

            public boolean isSnapshot() {
                return this == SNAPSHOT || this == RELAYED_SNAPSHOT;
            }
        }
    }

    /** Asks what a replica's disk holds. A replica that asks names itself, so that one with an empty log knows whom to ask in turn. */
    record Survey(String replica, @Nullable VoterId asker) implements Request {}

    /** Asks what a node's whole disk holds. Any other node passes it on, for an asker that can't reach that one. */
    record SurveyNode(Address node, Address asker) implements Request {}

    /** Asks a node to make an empty replica, which the leader will then fill and add to the group. It fails if the disk has no room for the leader's snapshot. */
    record TakeReplica(VoterId replica, long snapshotBytes) implements Request {}

    /** Asks any node to put a request to another, for one of two voters that can't reach each other. */
    record PassOn(Address node, Request request) implements Request {}

    /** Asks any node to put a request to join to the leader, and to make the view in its answer whole. */
    record JoinThrough(Address leader, Join join) implements Request {}

    /**
     * Asks for the leader.
     *
     * @param voting the asker's address, if it has a replica, of which the voters of an older time may know nothing
     * @param committed where its watermark is
     */
    record WhoLeads(@Nullable Address voting, LogPosition committed) implements Request {
        public WhoLeads() {
            this(null, LogPosition.EMPTY);
        }
    }

    /** Is answered with {@link Reply.NotYet} by a node that knows what the control group is waiting for. A refusal means that it has been restored, and awaits a recovery. */
    record WhyNoLeader() implements Request {}

    /** Asks how much longer than usual a node's replicas wait before they stand for election. */
    record Allowance() implements Request {}

    /** Names the leader to a node that may know of nobody who could. */
    record Announce(Leader leader) implements Request {}

    /** Asks whichever node listens at an address who it is. */
    record Identify() implements Request {}

    /** Has a node sync to its index what the ledger has just committed. */
    record SyncIndex(List<RunListing> runs, Tombstones tombstones) implements Request {}

    /** Has a node add to its log of changes. */
    record KeepChanges(List<Change> records) implements Request {}

    /** Asks a node for a page of its log of changes. */
    record ReadChanges(ChangeIds known) implements Request {}

    /** Has a node refuse a certificate from now on, and sync that. */
    record SyncRevocation(String serial) implements Request {}

    /** Work that only a node of a certain build can do for the leader. It is answered with {@link Reply.NotYet} until it is done. */
    sealed interface ForBuild extends Request {
        /** Returns the {@link NodeIdentity#build} that it takes. */
        String build();
    }

    /** Asks for the {@link idem.engine.plan.SecondCheck} of a plan, which ends in {@link Reply.Done} or {@link Reply.Refused}. */
    record CheckPlan(String build, BlobRef plan, BlobRef originals) implements ForBuild {}

    /**
     * Has a program checked and wired anew. That ends in {@link Reply.Rewired}, {@link Reply.Unfit} or {@link Reply.Refused}.
     *
     * @param files the first of {@link RunState#wiringInput}
     * @param claimed the origin whose jar and hashes the wiring must bear out, if that is only a client's word so far
     */
    record Rewire(
            String build,
            BlobRef originals,
            BlobRef files,
            boolean isAudited,
            WiringTerms terms,
            @Nullable Origin claimed)
            implements ForBuild {}

    /** For how many nodes and cores a program is cut into shards. */
    record Cut(int nodes, int cores) {}

    /** A request about a node's process or its files, which no protocol of the cluster depends on. */
    sealed interface ForMachine extends Request {}

    /** Asks a node what its host of a run has counted. */
    record Counters(long run) implements ForMachine {}

    /** Asks a node how it is, and what its shards of some runs are doing. */
    record Inspect(List<Long> runs) implements ForMachine {}

    /**
     * Asks a node for what it has of a run's log.
     *
     * @param object whose messages are wanted, with its children's and its tasks'; empty for all
     * @param cursor from the node's last answer, or 0
     */
    record ReadLog(String identity, String object, long cursor) implements ForMachine {
        public boolean wants(LogMessage message) {
            String author = message.author().object();
            return object.isEmpty() || author.equals(object) || author.startsWith(object + "/");
        }
    }

    /** Has a node keep copies of what a program has logged on another. */
    record KeepLog(String identity, List<LogPage.Dated> messages) implements ForMachine {}

    /** Has a node add a part of another's log to its own, and sync that before it answers. */
    record MergeLog(String identity, LogPage page) implements ForMachine {}

    /** Asks a node that is to leave which of its logs have too few copies on the nodes with these numbers. */
    record UncopiedLogs(Set<Integer> staying) implements ForMachine {}

    /** Has the leader begin its check of a program's code, while the client is still wiring it. */
    record BeginCheck(byte[] originals) implements ForMachine {
        /** More would hold up the client's other requests. */
        public static final int MOST_BYTES = 4 << 20;
    }

    /** Asks a node what its disk holds. Without a {@code part}, it chooses how many there are, and answers with the first. */
    record Inventory(@Nullable InventoryPart part) implements ForMachine {
        public Inventory() {
            this(InventoryPart.WHOLE);
        }
    }

    /** Asks a node which of some durable blobs its disk has, with the right bytes. */
    record ReadBack(List<String> hashes) implements ForMachine {}

    /** Tells a node of results that a recovery has left out, since the disks give their names more than one hash. */
    record Dispute(List<RunListing> runs) implements ForMachine {}

    /** Has a node leave its generation for this one, if this is later. It answers with where it is so far. */
    record EnterGeneration(ClusterGeneration generation) implements ForMachine {}

    /** Lets a voter's replica open, though its node knows that the group had got further than any data folder shows. */
    record AcceptRestore() implements Request {}

    /** Asks a node of a leaderless group for the silent nodes without which the other voters could elect a leader, if they were known to be gone. */
    record WhoIsAwaited() implements Request {}

    /** Has a node's surveys count these nodes as empty disks, until there is a leader. That one serves only the recovery. */
    record GoOnWithout(List<Address> gone) implements Request {}

    /** Asks a voter what an earlier process noted apart from its data folder. */
    record ReadProgress() implements Request {}

    /** Has a voter sync, apart from its data folder, how far the group has committed. */
    record NoteProgress(CommitWatermark watermark) implements Request {}

    /** Has a node of a new generation begin its control group. */
    record FoundGroup(ClusterGeneration generation) implements Request {}

    /**
     * Has the leader carry out a request only if its ledger has reached all that the client has {@code seen}. Otherwise it replies with
     * {@link Reply.Behind}. An answer that tells of the ledger comes inside a {@link Reply.At}.
     */
    record Since(List<LedgerPosition> seen, ForLeader request) implements Request {
        public boolean isSatisfiedBy(Ledger ledger) {
            return seen.stream().allMatch(position -> position.isReachedBy(ledger));
        }
    }

    /** A request that only the leader answers. Any other node replies with a {@link Reply.Redirect}. */
    sealed interface ForLeader extends Request {}

    /**
     * Asks to be admitted.
     *
     * @param history the {@link idem.cluster.ledger.Roster#history} that the disk has been part of, or 0 if none
     * @param nonces of all the leaders up to the watermark, or none if they are not known
     * @param index is empty once the process has been admitted
     * @param held the view that the sender has, so that the answer need have only the later records
     * @param term that of the leader which the node has heard of, and so shows that it has asked since that election
     */
    record Join(
            NodeIdentity who,
            long history,
            CommitWatermark watermark,
            Set<Long> nonces,
            IndexSummary index,
            View.@Nullable Stamp held,
            long term)
            implements ForLeader {
        public Join(NodeIdentity who, long history, CommitWatermark watermark, Set<Long> nonces, IndexSummary index) {
            this(who, history, watermark, nonces, index, null, 0);
        }

        public Join(NodeIdentity who, long history, CommitWatermark watermark) {
            this(who, history, watermark, Set.of(), IndexSummary.EMPTY);
        }

        public Join holding(View.@Nullable Stamp view) {
            return new Join(who, history, watermark, nonces, index, view, term);
        }

        public Join addressedTo(Leader leader) {
            return new Join(who, history, watermark, nonces, index, held, leader.term());
        }
    }

    /** Says that a node has acted on its admission, and so can be given work. */
    record Ready(NodeIdentity who) implements ForLeader {}

    /**
     * Is sent regularly by each node that has a replica, or is said to.
     *
     * @param held the replicas on its disk
     * @param serving those of them that accept this leader
     */
    record HoldsReplica(Address node, List<String> held, List<String> serving, CommitWatermark watermark)
            implements ForLeader {}

    /**
     * How a node is to wire a program. A submission that has these starts from that wiring.
     *
     * @param isOnly whether the client has not wired it, and sends an empty plan
     * @param places the client's {@link idem.cluster.transport.Principal#places}, which the leader puts here
     * @param limitMs how long the client would have given the wiring, which counts if this is the only one
     */
    record WiringTerms(Cut cut, boolean isOnly, List<String> places, long limitMs) {
        public WiringTerms(Cut cut, boolean isOnly, List<String> places) {
            this(cut, isOnly, places, 0);
        }
    }

    /** The leader drops the {@code terms} if the client has wired the program, and has the role of a node. */
    record Submit(
            String identity,
            Origin origin,
            RunState state,
            @Nullable SubmitStamp stamp,
            @Nullable IdentitySeed seed,
            @Nullable WiringTerms terms)
            implements ForLeader {
        public Submit(String identity, Origin origin, RunState state, @Nullable SubmitStamp stamp) {
            this(identity, origin, state, stamp, null, null);
        }

        public Submit(String identity, Origin origin, RunState state) {
            this(identity, origin, state, null);
        }
    }

    /** Says that a client is still wiring a run's twin. */
    record WiringTwin(long run) implements ForLeader {}

    /** Says that a submission has failed, so that its blobs may go at once, unless something else needs them. */
    record GiveUp(List<String> hashes) implements ForLeader {}

    /** Waits until a run has more than {@code knownResults} results, or has stopped, or the time is up. */
    record Watch(long run, int knownResults, long waitMillis) implements ForLeader {}

    /** Asks what a run's results have waited for. */
    record Trace(long run) implements ForLeader {}

    /** A change that could undo a later one if it were made again. Without an id, it is made as often as it comes. */
    sealed interface Command extends ForLeader {
        @Nullable
        CommandId id();
    }

    record Cancel(long run) implements ForLeader {}

    record Delete(String identity) implements ForLeader {}

    /**
     * Keeps a run from being deleted, or with an empty reason lifts that.
     *
     * @param seen see {@link idem.cluster.ledger.Entry.ChangeHold#seen}. Null means those that stand when the request arrives.
     */
    record Hold(
            String identity,
            String reason,
            @Nullable List<Holds.Hold> seen,
            @Nullable CommandId id) implements Command {
        public Hold(String identity, String reason) {
            this(identity, reason, null, null);
        }

        /** Makes one that lifts no hold placed after a status, however late it is sent again. */
        public static Hold after(ClusterStatus status, String identity, String reason) {
            return new Hold(identity, reason, status.tombstones().holds().placedOn(identity), status.newCommandId());
        }
    }

    /** See {@link idem.cluster.ledger.Entry.Retain}. */
    record Retain(
            long keepMs,
            boolean awaitsArchive,
            long confirms,
            @Nullable CommandId id) implements Command {
        public Retain(long keepMs, boolean awaitsArchive) {
            this(keepMs, awaitsArchive, Deletions.NOT_SUSPENDED, null);
        }
    }

    /** Begins a {@link Deletions#suspension}, as every recovery does. */
    record SuspendDeletions() implements ForLeader {}

    /**
     * Says which of some runs, by their identities, the cluster's archive has whole. The retention rule may delete only those.
     *
     * @param archive the {@link Safeguards.Setting#id} of the one that the client looked in
     */
    record Archived(
            long archive,
            Map<String, Boolean> isWhole,
            @Nullable CommandId id) implements Command {
        public Archived(long archive, Map<String, Boolean> isWhole) {
            this(archive, isWhole, null);
        }
    }

    /** Changes those of the cluster's safeguards that are set in {@code asked}. Unless it {@code replaces}, only those that never were set. */
    record Safeguard(
            Safeguards asked, boolean replaces, @Nullable CommandId id) implements Command {
        public Safeguard(Safeguards asked, boolean replaces) {
            this(asked, replaces, null);
        }
    }

    /** Has the retention rule wait, since a client can't use the cluster's archive, or has another, and so {@code disputes} it. */
    record AwaitArchive(boolean disputes) implements ForLeader {}

    /** Adds the deletions that a recovery found. */
    record AddTombstones(Tombstones tombstones) implements ForLeader {}

    record Revoke(String serial) implements ForLeader {}

    /** Is answered with {@link Reply.Revoked}, once a majority has confirmed the leader. */
    record ListRevoked() implements ForLeader {}

    /**
     * Has the leader sign a {@link WitnessRecord}, which includes those that servers have signed {@code earlier}. It revokes again what they name.
     *
     * @param unsigned what else the witness has. It counts only the first time, and only where it can harm no run.
     */
    record SignHolds(List<Signed> earlier, HoldsAndCancels unsigned) implements ForLeader {}

    /** Only has the leader log that a certificate has been issued. */
    record NoteIssued(String serial, String name, Role role) implements ForLeader {}

    /** Asks for the whole status, or for an {@linkplain ClusterStatus outline} with {@code only} the runs of some numbers, identities or keys. */
    record Status(@Nullable List<String> only) implements ForLeader {
        public Status() {
            this(null);
        }
    }

    record Locate(String sha256) implements ForLeader {}

    /** Asks which of a run's results have no sound copy on a live node. */
    record Unreachable(long run) implements ForLeader {}

    record Drain(Address node, boolean draining, @Nullable CommandId id) implements Command {
        public Drain(Address node, boolean draining) {
            this(node, draining, null);
        }
    }

    /** Is answered with {@link Reply.NotYet} while a run or a saved result depends on a draining node. */
    record Drained(Address node) implements ForLeader {}

    /** Says that a node's process is about to stop. It is answered with {@link Reply.NotYet} while others take its work over. */
    record Leave(NodeIdentity who) implements ForLeader {}

    record Remove(Address node, @Nullable CommandId id) implements Command {
        public Remove(Address node) {
            this(node, null);
        }
    }

    /**
     * Asks for what a disk's index lacks.
     *
     * @param node the number of the process that asks
     * @param answeredAt the ledger from which its last request to this leader was answered, or the start
     * @param report the most that it knows of each run that the outline lists. It is null if the disk only catches up.
     * @param tombstones none, if they are all among those that this leader has sent
     * @param unheeded those that the index has and the leader does not take, whose runs the index will refuse
     */
    record UpdateIndex(
            int node,
            LeaderHistory.Point answeredAt,
            IndexOutline outline,
            @Nullable IndexSummary report,
            Tombstones tombstones,
            Tombstones unheeded)
            implements ForLeader {
        public UpdateIndex(
                int node,
                LeaderHistory.Point answeredAt,
                IndexOutline outline,
                @Nullable IndexSummary report,
                Tombstones tombstones) {
            this(node, answeredAt, outline, report, tombstones, Tombstones.NONE);
        }

        /** Returns what counts of it if a worker may have written it, and so perhaps in a server's name. */
        public UpdateIndex onAWorkersWord(boolean namesServer) {
            return new UpdateIndex(
                    node, answeredAt, outline, namesServer ? null : report, tombstones.onlyStandingHolds(), tombstones);
        }
    }

    /** Gives no later run a number up to this one. */
    record SkipRuns(long lastRun) implements ForLeader {}

    /** Adds what a recovery found of some runs, as far as the ledger lacks it. */
    record Restore(List<Entry.Restore> parts) implements ForLeader {
        public Restore(RunListing run, @Nullable RunStart start, boolean moreFollows) {
            this(List.of(new Entry.Restore(run, null, start, moreFollows, true, true, true)));
        }

        public Restore(RunListing run) {
            this(run, null, false);
        }
    }

    /** Passes on where a recovery has found the bytes of some results. */
    record Mend(Entry.Mend change) implements ForLeader {}

    /** Asks what the ledger holds of a run, with a page of its results that starts at {@code first}. It is refused if the run has been deleted. */
    record Listing(String identity, RunSerial serial, int first) implements ForLeader {}

    /** Asks for the whole listings of those of some runs that have less than a page of results, as far as they fit in a few pages. */
    record SmallListings(List<String> identities) implements ForLeader {}

    /** Names the nodes that did not answer a recovery, so that they are told of it if they return. */
    record Unanswered(List<Address> nodes) implements ForLeader {}

    /** Is done if the leader has a majority, and a whole ledger of that generation. It waits for no note of progress. */
    record ConfirmGroup(ClusterGeneration generation) implements ForLeader {}

    /** Has the leader take in the disks of another founding of its cluster, which ends their part in that. */
    record AdmitOtherFoundings() implements ForLeader {}

    /**
     * Says that all runs have been restored, so that the group may serve clients and collect garbage.
     *
     * @param afterMs the latest {@link idem.cluster.ledger.LeaderHistory#recoveredAtMs} that is known of any history. This recovery gets a later one.
     */
    record EndRecovery(long afterMs) implements ForLeader {
        public EndRecovery() {
            this(0);
        }
    }

    /** Asks a node for its {@link Load}. If its heap seems fuller than this, it soon collects its garbage, for the next to ask. */
    record Weigh(int heapPercentOfInterest) implements ForMachine {}
}
