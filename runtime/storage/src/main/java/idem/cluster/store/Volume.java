package idem.cluster.store;

import idem.engine.ports.Retention;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The blobs on one disk: files on a real node, and a model of them in the simulator. All but {@link #io} may block. */
public interface Volume extends AutoCloseable {
    /** Returns where the other methods are to be called. */
    Executor io();

    /** Writes a piece. After the last one, the blob survives a power cut. */
    void write(BlobRequest.Write write) throws IOException;

    long freeBytes();

    /** Returns how many more bytes checkpoints may take. */
    long roomForLayers();

    /** Notes that a durable copy was made only for a checkpoint, so that {@link #stock} says so. */
    void markAsLayer(String sha256) throws IOException;

    /** Returns a piece, or null if there is no copy. The reader checks the whole, and calls {@link #verify} if it is wrong. */
    byte @Nullable [] read(String sha256, int size, int offset) throws IOException;

    /** Drops the corrupt copies of a blob, and says whether a sound one is left. */
    boolean verify(String sha256) throws IOException;

    /** Says whether there is a sound durable copy of this size, as {@link BlobRequest.Hold} asks. */
    boolean hold(String sha256, int size, long readWithinMs) throws IOException;

    /** Lists {@code most} of the durable copies at most, of those whose hashes follow {@code after}. */
    BlobAnswer.Stock stock(String after, int most) throws IOException;

    default BlobAnswer.Stock stock() throws IOException {
        return stock("", Integer.MAX_VALUE);
    }

    /** Returns how long ago an earlier process last wrote or held a durable copy, by the time of day, or zero if this one has. */
    Duration ageOfInherited(String sha256);

    void retainCheckpoints(long run, Retention retention) throws IOException;

    void dropCheckpoints(long run) throws IOException;

    void dropUnlessRewritten(DurableCopy orphan) throws IOException;

    void dropAbandonedUploads() throws IOException;

    /** Lets writes that have begun finish, so that the folder may be opened again or deleted. */
    @Override
    void close();
}
