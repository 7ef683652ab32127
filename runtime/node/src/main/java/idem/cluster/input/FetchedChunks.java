package idem.cluster.input;

import idem.engine.ports.BlobRef;
import idem.verifier.input.SpillFile;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;

/** Reads files from the cluster for a wiring, and keeps the few chunks that it has read last. A chunk or a pack that it keeps coming back to goes to a temporary file. It is thread-safe. */
public final class FetchedChunks {
    private static final int CHUNKS_KEPT = 4;

    /** A few passes over a large file need no room on the disk. */
    private static final int MOST_FETCHES = 5;

    private final Function<BlobRef, byte[]> fetch;
    private final PackReader packs = new PackReader(this::fetchAndCount);
    private final SequencedMap<BlobRef, byte[]> recent = new LinkedHashMap<>();
    private final Map<BlobRef, Integer> fetches = new HashMap<>();
    private final Map<BlobRef, Long> spilledAt = new HashMap<>();
    private final SpillFile spilled = new SpillFile("the input that the wiring reads again and again");

    public FetchedChunks(Function<BlobRef, byte[]> fetch) {
        this.fetch = fetch;
    }

    public synchronized void read(BlobRef chunk, long position, byte[] into, int offset, int length) {
        Long start = spilledAt.get(chunk);
        if (start != null && !recent.containsKey(chunk)) {
            spilled.read(start + position, into, offset, length);
            return;
        }
        byte[] bytes = recent.computeIfAbsent(chunk, this::bytesOf);
        recent.putLast(chunk, bytes);
        if (recent.size() > CHUNKS_KEPT) {
            recent.pollFirstEntry();
        }
        System.arraycopy(bytes, (int) position, into, offset, length);
    }

    private byte[] bytesOf(BlobRef chunk) {
        BlobRef.InPack place = chunk.inPack();
        Long packStart = place == null ? null : spilledAt.get(place.pack());
        if (place == null || packStart == null) {
            return packs.read(chunk);
        }
        byte[] own = new byte[chunk.size()];
        spilled.read(packStart + place.offset(), own, 0, own.length);
        return PackReader.checked(chunk, own);
    }

    private byte[] fetchAndCount(BlobRef stored) {
        byte[] bytes = fetch.apply(stored);
        if (fetches.merge(stored, 1, Integer::sum) == MOST_FETCHES) {
            long start = spilled.size();
            spilled.append(bytes, 0, bytes.length);
            spilledAt.put(stored, start);
        }
        return bytes;
    }
}
