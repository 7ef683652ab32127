package idem.engine.shard;

import idem.engine.ports.BlobRef;
import idem.engine.protocol.Report;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Stores the chunks of a shard's large results, and has the control group record them. From then on they are repaired as results
 * are, so memory and checkpoints need only their hashes. The shard's objects wait while too many are on their way.
 */
final class ChunkUploader {
    /** So many full chunks keep the disks and the control group busy side by side. */
    static final int WINDOW_CHUNKS = 4;

    private final int shard;
    private final int incarnation;
    private final ShardEnvironment world;
    private final Driver driver;
    private final Deque<ResultChunk> queue = new ArrayDeque<>();
    private final Set<ResultChunk> reported = new HashSet<>();
    private long queuedBytes;

    /** When the first of those that are {@link #reported} was. */
    private long reportedNs;

    ChunkUploader(int shard, int incarnation, ShardEnvironment world, Driver driver) {
        this.shard = shard;
        this.incarnation = incarnation;
        this.world = world;
        this.driver = driver;
    }

    static void writeChunks(List<ResultChunk> chunks, ImageWriter out) {
        out.writeInt(chunks.size());
        chunks.forEach(chunk -> chunk.write(out));
    }

    /** Reads a result's chunks from a checkpoint, and takes up those that were on their way. */
    List<ResultChunk> readChunks(String result, ImageReader in) {
        List<ResultChunk> chunks = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            chunks.add(ResultChunk.read(result, in));
        }
        chunks.stream().filter(ResultChunk::awaitsKeeping).forEach(this::add);
        return chunks;
    }

    void add(ResultChunk chunk) {
        queue.addLast(chunk);
        queuedBytes += chunk.bytesInMemory();
    }

    int size() {
        return queue.size();
    }

    long queuedBytes() {
        return queuedBytes;
    }

    boolean isCrowded() {
        return queuedBytes >= windowBytes();
    }

    void kept(List<BlobRef> blobs) {
        for (ResultChunk chunk : storedAs(blobs)) {
            queue.remove(chunk);
            reported.remove(chunk);
            queuedBytes -= chunk.bytesInMemory();
            chunk.kept();
        }
    }

    void storeAgain(List<BlobRef> blobs) {
        for (ResultChunk chunk : storedAs(blobs)) {
            reported.remove(chunk);
            chunk.lostCopies();
        }
    }

    /** Stores what isn't stored, and reports what is. */
    void advance() {
        if (queue.isEmpty()) {
            return;
        }
        long nowNs = world.nanoClock().getAsLong();
        if (reported.isEmpty() || nowNs - reportedNs >= Results.RETRY_NS) {
            reported.clear();
            reportedNs = nowNs;
        }
        List<BlobRef> news = new ArrayList<>();
        for (ResultChunk chunk : window()) {
            chunk.store(world, driver);
            if (chunk.isStored() && reported.add(chunk)) {
                news.add(chunk.blob());
            }
        }
        if (!news.isEmpty()) {
            world.network().toCoordinator(new Report.ChunksStored(shard, incarnation, news).toPacket());
        }
    }

    void cancel() {
        queue.forEach(ResultChunk::cancel);
    }

    private List<ResultChunk> storedAs(List<BlobRef> blobs) {
        return window().stream()
                .filter(chunk -> chunk.isStored() && blobs.contains(chunk.blob()))
                .toList();
    }

    /** One call can append far more than should be sent at once. */
    private List<ResultChunk> window() {
        List<ResultChunk> first = new ArrayList<>();
        long bytes = 0;
        for (ResultChunk chunk : queue) {
            if (bytes >= windowBytes()) {
                break;
            }
            first.add(chunk);
            bytes += chunk.bytesInMemory();
        }
        return first;
    }

    private long windowBytes() {
        return (long) WINDOW_CHUNKS * world.tuning().chunkBytes();
    }
}
