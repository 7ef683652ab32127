package idem.cluster.consensus;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.protocol.VoterReport;
import idem.cluster.time.ThreadProgress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One replica's running Raft server: Ratis on a real node, and a model of it in the simulator. It says nothing that its {@link
 * Fence} forbids. It is thread-safe.
 */
public interface Replica extends AutoCloseable {

    VoterId replica();

    Fence fence();

    /** Returns what this replica has applied. It is up to date only on a leader, once a {@link Quorum} has confirmed it. */
    Ledger ledger();

    /** Returns the position of the last entry that this replica has applied. */
    LogPosition applied();

    /** Returns the position of the last entry that this replica knows to be committed, which it may have yet to apply. */
    LogPosition committed();

    /** Says whether it has won its term, even if it has yet to commit in it. */
    boolean isElected();

    /** Returns the term in which this replica leads, having applied all that earlier leaders committed, or else -1. */
    long leadingTerm();

    /** Completes once the entry has been committed in {@code term} and applied here. If it fails, it still may be. */
    CompletableFuture<?> propose(long term, Entry entry);

    /** Returns the latest configuration in this replica's log. */
    VoterConfiguration configuration();

    /** Returns the configuration if it has been committed and applied, and no change is under way. */
    Optional<VoterConfiguration> committedConfiguration();

    /** Changes who votes, once any new replica is up to date. This replica must stay. */
    CompletableFuture<?> reconfigure(long term, List<VoterId> replicas);

    /** With no heir, it only steps down. */
    CompletableFuture<?> handOver(@Nullable VoterId heir);

    VoterReport report();

    /** Returns the nonces of the leaders in its whole log, committed or not, or none if it can't tell. It may block. */
    Set<Long> nonces();

    /** Returns the leader that this replica follows, if any. */
    Optional<Leader> followed();

    /** Lists the replicas to which this leader should be sending its log, and for which it has no sender. */
    List<VoterId> neglected();

    /** Returns an index that each follower is known to have reached, by the replicas' ids, if this one leads. */
    Map<String, Long> followersProgress();

    /** Returns a count that grows whenever a follower has taken some of this leader's log or snapshot. */
    long bytesTakenBy(VoterId follower);

    /** Returns the size of its latest snapshot, which is the least room that a new replica needs. */
    long snapshotBytes();

    /** Says whether it has synced its log up to an index. */
    boolean hasSynced(long index);

    /** Says whether it has applied as much of its log up to an index as is committed. */
    boolean hasApplied(long index);

    /** Returns the progress of the thread that applies the log, unless that is simulated. */
    Optional<ThreadProgress> applying();

    /** Says whether it leads, or has lately heard from a leader. */
    boolean hasLeader();

    /** Returns what its timeouts allow for the network's delay, which is fixed when it starts. */
    Duration allowance();

    boolean isAlive();

    Optional<Throwable> diskFailure();

    /** It may be called once the server has stopped. */
    HardState promises();

    /** Answers a peer's call, and blocks until then. */
    byte[] deliver(Request.Raft call) throws IOException;

    /**
     * Sends some of this replica's log to an open replica whose log ends earlier, at {@code theirs}. That is safe at any time, and
     * commits nothing. It may block.
     *
     * @param whole if not, it stops short of the latest configuration
     */
    void relay(VoterId to, LogPosition theirs, boolean whole) throws IOException;

    /**
     * Logs, in a new term and with no leader, that another replica has taken the place of the second of a pair. This one is in
     * every majority before and after, so the change needs no step between. It fails unless the log ends at {@code end}.
     */
    void pairWith(VoterId other, LogPosition end, long term) throws IOException;

    /** Stands for election now, if it still follows that leader, instead of waiting for a timeout. It may block. */
    void succeed(Leader failed) throws IOException;

    /** Does the same if its term and its last entry are still those of a leader that has stepped down, whether or not it has heard from that. */
    void succeedResigned(long term) throws IOException;

    /** Blocks until the replica's files may be opened again. */
    @Override
    void close() throws IOException;
}
