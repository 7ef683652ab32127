package idem.cluster.consensus;

import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.NotedProgress;
import idem.cluster.protocol.VoterId;
import idem.cluster.protocol.VoterReport;
import idem.cluster.transport.Address;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The files of a node's replicas, and the way to start a server on them. All but {@link #io} may block. */
public interface VoterDisk extends AutoCloseable {
    /** Returns where whatever blocks, here or in a {@link Replica}, is to be called. Tasks may run side by side. */
    Executor io();

    /** Lists the replicas that were there when the node started. */
    List<String> found();

    /** Says whether a replica has never been opened. */
    boolean isBlank(String id);

    /** Says whether a replica has dropped the start of its log. */
    boolean isTrimmed(String id);

    /** Says whether a replica was lost, and has been made again. */
    boolean isRemade(String id);

    /** Sets aside whatever is left of a replica, and makes it again, empty. */
    void remake(String id) throws IOException;

    /** See {@link UnusedReplicas}. */
    Set<String> unused();

    void keepUnused(Set<String> ids) throws IOException;

    /** Says what a replica holds, as {@link #open} would find it. No server is left running, and nobody is elected. */
    VoterReport read(VoterId replica, List<VoterId> first) throws IOException;

    /** Makes a replica, and starts its server as {@link #open} does. */
    Replica create(VoterId replica, List<VoterId> first, Fence fence, Runnable onChange) throws IOException;

    /**
     * Starts a replica's server. It fails if the replica is gone.
     *
     * @param first the group's first configuration, if the replica is in it and has all of its log; otherwise empty
     * @param onChange called, on any thread, when the ledger changes or the replica comes to lead
     */
    Replica open(VoterId replica, List<VoterId> first, Fence fence, Runnable onChange) throws IOException;

    /** Returns the watermark that was last synced. */
    CommitWatermark watermark();

    void keepWatermark(CommitWatermark watermark) throws IOException;

    /** Returns the nonces of the leaders that were last synced, or none. */
    Set<Long> nonces();

    void keepNonces(Set<Long> nonces) throws IOException;

    /**
     * Names the node that was offered the second replica when this one last voted alone. That is kept apart from the node's
     * data, so that it does not go back with them. It does not block.
     */
    Optional<Address> partner();

    /** Syncs the partner's address, or that there is none. */
    void keepPartner(@Nullable Address partner) throws IOException;

    ReconfigurationMarker reconfigurationMarker();

    void keepReconfigurationMarker(ReconfigurationMarker reconfigurationMarker) throws IOException;

    /** See {@link ProgressNote}. */
    NotedProgress progress();

    /** If it hangs, it holds up nothing else. */
    void keepProgress(NotedProgress note) throws IOException;

    /** Returns what an earlier process left, if the machine has stayed up since. */
    RestartMarker restartMarker();

    /** Replaces the restart marker, or else deletes it. It does not wait for any disk. */
    void keepRestartMarker(RestartMarker restartMarker) throws IOException;

    /** Returns the cached hard state that was last kept on this machine, however long ago. */
    CachedHardState cachedHardState();

    /** Replaces the cached hard state, or else deletes it. It does not wait for any disk. */
    void keepCachedHardState(CachedHardState cachedHardState) throws IOException;

    /** Reads a clock that all of the machine's processes share, and that nobody sets. */
    long uptimeNs();

    long wallClockMs();

    /** Is called regularly while the node has a replica, to keep room for its log. */
    void keepRoom();

    /** Fails unless a new replica could take a snapshot of this size. */
    void requireRoom(long bytes) throws IOException;

    void delete(String id);

    /** Hears that the node has no replica left. */
    void giveUpRoom();

    /** No file is changed afterwards, except by a server that is still open. */
    @Override
    void close();
}
