package idem.cluster.input;

import idem.engine.ports.BlobRef;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Function;

/** Reads files from the cluster for a wiring, and keeps the few chunks that it has read last. It is thread-safe. */
public final class FetchedChunks {
    private static final int CHUNKS_KEPT = 4;

    private final Function<BlobRef, byte[]> fetch;
    private final SequencedMap<BlobRef, byte[]> recent = new LinkedHashMap<>();

    public FetchedChunks(Function<BlobRef, byte[]> fetch) {
        this.fetch = fetch;
    }

    public synchronized void read(BlobRef chunk, long position, byte[] into, int offset, int length) {
        byte[] bytes = recent.computeIfAbsent(chunk, fetch);
        recent.putLast(chunk, bytes);
        if (recent.size() > CHUNKS_KEPT) {
            recent.pollFirstEntry();
        }
        System.arraycopy(bytes, (int) position, into, offset, length);
    }
}
