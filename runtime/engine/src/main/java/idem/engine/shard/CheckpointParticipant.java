package idem.engine.shard;

import idem.engine.futures.CellWriter;
import idem.engine.futures.DeferredValues;
import idem.engine.futures.FutureName;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A part of a shard's state that its checkpoints hold. {@link ShardImage} lists them. */
interface CheckpointParticipant {
    void write(Draft draft);

    /** Reads what {@link #write} wrote. {@code deferred} has the layers of futures' values that were stored after the image. */
    void read(ImageReader in, List<byte[]> deferred);

    /** Hears that the shard's latest checkpoint, that of {@code epoch}, is committed, and forgets what only older ones needed. */
    default void commit(int epoch) {}

    /** An image that is being written. */
    final class Draft {
        final ImageWriter out;
        /** Collects the futures that the parts so far hold. */
        final CellWriter held;
        /** Takes the values that may be stored later, or is null if all go in the image. */
        final @Nullable DeferredValues deferred;

        /** The stamp of the queued requests that it need not hold. An interim checkpoint has none. */
        final int leftOut;

        Set<FutureName> valuesInUse = Set.of();

        Draft(ImageWriter out, CellWriter held, @Nullable DeferredValues deferred, int leftOut) {
            this.out = out;
            this.held = held;
            this.deferred = deferred;
            this.leftOut = leftOut;
        }
    }
}
