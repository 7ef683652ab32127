package idem.cluster.store;

import idem.cluster.transport.RunSerial;
import idem.engine.ports.BlobRef;
import idem.engine.ports.SharedBytes;
import idem.engine.run.SavedResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a disk can be asked. */
public sealed interface BlobRequest {
    /** Blobs move in pieces of at most this size, so that no frame holds up a connection or needs much memory. */
    int PIECE_BYTES = 1 << 20;

    /** Reads the body of a request's frame, whichever disk it is meant for. */
    static BlobRequest decode(byte[] body) {
        return Disks.REQUESTS.decode(body).request();
    }

    /** Says whether it changes what a disk keeps on the leader's word alone, so that a server takes it from no worker. */
    default boolean isLeadersOrder() {
        return this instanceof Confirm || this instanceof Collect || this instanceof Trim;
    }

    /** Names the disk that is meant, since another may have taken its address. */
    record Addressed(int disk, BlobRequest request) {}

    /** One piece of an upload. Pieces come in order, and the answer to the last means that the blob is synced. The bytes come last, so that they are sent straight from the blob. */
    record Write(
            long upload,
            RetentionClass retentionClass,
            String sha256,
            int size,
            int offset,
            int checksum,
            @Nullable ResultLabel label,
            SharedBytes piece)
            implements BlobRequest {}

    record Read(String sha256, int size, int offset, int mostBytes) implements BlobRequest {
        public Read(String sha256, int size, int offset) {
            this(sha256, size, offset, PIECE_BYTES);
        }
    }

    /** Like {@link Read}, but the node fetches the blob if it has to. */
    record Relay(BlobRef blob, int offset) implements BlobRequest {}

    /** Checks the disk's copies of a blob, and drops those that are corrupt. The answer says if none is left. */
    record Verify(String sha256) implements BlobRequest {}

    /**
     * Fetches a durable blob from its holders, and keeps a synced copy.
     *
     * @param keepFreeBytes if positive, the disk declines a copy that would leave it less room than this
     */
    record Replicate(BlobRef blob, long keepFreeBytes) implements BlobRequest {}

    /** Does the same for a checkpoint's layer, which can be computed again. So a node that is short of disk or heap declines. */
    record ReplicateLayer(BlobRef layer) implements BlobRequest {}

    /**
     * Asks which of some durable blobs the disk holds, and has it count those as just written, so that no collection that
     * is under way takes them. It reads back each that it has not read within so many milliseconds. It denies a hash
     * that any of them gives the wrong size. See also {@link Holders#ONLY_LOOK}.
     */
    record Hold(List<BlobRef> blobs, long readWithinMs) implements BlobRequest {}

    /** Says that the control group has recorded some results. The answer means that the disk has synced that fact. */
    record Confirm(long run, String runIdentity, RunSerial serial, List<SavedResult> results) implements BlobRequest {}

    /** Lists the next page of durable copies, in the order of their hashes. The first is after the empty string. */
    record Survey(String after) implements BlobRequest {}

    /**
     * Deletes runs' checkpoints, and durable copies that have not been written again since they were surveyed.
     *
     * @param sparesStarts whether those stay of which {@link ResultNames#startsRun} holds
     */
    record Collect(List<Long> endedRuns, List<DurableCopy> orphans, boolean sparesStarts) implements BlobRequest {}

    /** Deletes copies of which other disks have enough, unless they have been written or held since they were surveyed. */
    record Trim(List<DurableCopy> surplus) implements BlobRequest {}
}
