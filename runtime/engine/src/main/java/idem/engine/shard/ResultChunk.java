package idem.engine.shard;

import idem.engine.errors.Errors;
import idem.engine.ports.BlobRef;
import idem.engine.ports.PackedResult;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.wire.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One blob of a result that is not yet saved, or a pack of several. Its bytes are in memory, or in the store, or both. */
final class ResultChunk {
    /** The run starts afresh if the bytes that only the store has can't be had for so long. */
    private static final long MOST_FETCH_NS = 300_000_000_000L;

    private static final RecordCodec<BlobRef> BLOBS = RecordCodec.of(BlobRef.class);

    private final String result;
    private final boolean isWholeResult;

    /** Empty unless it is a pack. */
    private final List<PackedResult> packed = new ArrayList<>(0);

    /** Null if only the store has it. */
    private byte @Nullable [] content;

    private @Nullable BlobRef blob;
    private @Nullable CompletableFuture<BlobRef> storing;
    private @Nullable CompletableFuture<byte[]> fetching;
    private long fetchedSinceNs;

    /** Whether too few machines still have the blob. */
    private boolean lacksCopies;

    /** Whether the control group has it on record, so that it is repaired. */
    private boolean isKept;

    ResultChunk(String result, boolean isWholeResult, byte @Nullable [] content) {
        this.result = result;
        this.isWholeResult = isWholeResult;
        this.content = content;
    }

    static ResultChunk read(String result, ImageReader in) {
        var chunk = new ResultChunk(result, in.readBoolean(), in.readBoolean() ? in.readBytes() : null);
        if (chunk.content == null) {
            chunk.blob = BLOBS.decode(in.readBytes());
            chunk.isKept = !chunk.isWholeResult;
        }
        return chunk;
    }

    void write(ImageWriter out) {
        out.writeBoolean(isWholeResult);
        out.writeBoolean(content != null);
        out.writeBytes(content != null ? content : BLOBS.encode(blob()));
    }

    /** It must have been stored. */
    BlobRef blob() {
        return Objects.requireNonNull(blob);
    }

    /** It must be in memory. */
    byte[] content() {
        return Objects.requireNonNull(content);
    }

    /** Makes it a pack, with this result among others. */
    void holds(PackedResult another) {
        packed.add(another);
    }

    boolean isInMemory() {
        return content != null;
    }

    /** Says whether no put of it has ever begun. */
    boolean isUnsent() {
        return blob == null && storing == null;
    }

    int bytesInMemory() {
        return content == null ? 0 : content.length;
    }

    boolean isWholeResult() {
        return isWholeResult;
    }

    boolean isStored() {
        return blob != null && !lacksCopies;
    }

    /** Says whether it is part of a larger result, and has yet to be put on record. A whole result is recorded by being saved. */
    boolean awaitsKeeping() {
        return !isWholeResult && !isKept;
    }

    void kept() {
        isKept = true;
        leaveToStore();
    }

    void leaveToStore() {
        content = null;
    }

    /** Hears that too few machines have it, so that {@link #store} starts again. */
    void lostCopies() {
        storing = null;
        lacksCopies = true;
    }

    /** Says whether it can be stored only by way of {@link #fetch}. */
    boolean needsFetching() {
        return !isStored() && storing == null && content == null;
    }

    /** Starts to store it, unless that is done, under way or {@link #needsFetching}. */
    void store(ShardEnvironment world, Driver driver) {
        if (isStored() || storing != null || content == null) {
            return;
        }
        if (!packed.isEmpty()) {
            storing = world.blobs().putPack(packed, content);
        } else {
            storing = isWholeResult
                    ? world.blobs().putResult(result, content)
                    : world.blobs().putDurable(content);
        }
        var _ = storing.whenComplete((stored, failure) -> driver.post(() -> {
            if (stored == null) {
                driver.fail("the result " + result + " could not be stored: " + Errors.unwrap(failure), failure);
            }
            blob = stored;
            lacksCopies = false;
            content = isKept ? null : content;
        }));
    }

    /** Gets on with bringing the bytes back from the store, and returns false if they seem to be lost. */
    boolean fetch(ShardEnvironment world, Driver driver, long nowNs) {
        if (fetching == null) {
            fetchedSinceNs = nowNs;
            fetching = world.blobs().get(blob());
            var _ = fetching.thenRun(() -> driver.post(() -> {}));
        }
        Future.State state = fetching.state();
        if (state == Future.State.SUCCESS) {
            content = fetching.resultNow();
            fetching = null;
            return true;
        }
        return state == Future.State.RUNNING && nowNs - fetchedSinceNs <= MOST_FETCH_NS;
    }

    void stopFetching() {
        if (fetching != null) {
            fetching.cancel(false);
            fetching = null;
        }
    }

    /** Is for a shard that has been dismissed. */
    void cancel() {
        Stream.of(storing, fetching).filter(Objects::nonNull).forEach(operation -> operation.cancel(false));
    }
}
