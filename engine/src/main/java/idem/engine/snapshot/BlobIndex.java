package idem.engine.snapshot;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which chunks one blob holds, without their bytes. */
final class BlobIndex {
    private final long seal;
    private final int blobBytes;
    private final Map<ChunkName, Integer> numbers;

    BlobIndex(long seal, int blobBytes, List<ChunkName> chunks) {
        this.seal = seal;
        this.blobBytes = blobBytes;
        this.numbers = HashMap.newHashMap(chunks.size());
        for (int i = 0; i < chunks.size(); i++) {
            numbers.put(chunks.get(i), i);
        }
    }

    /** Returns the hash of the blob's manifest, which tells it from every other blob. */
    long seal() {
        return seal;
    }

    int blobBytes() {
        return blobBytes;
    }

    /** Returns the chunk's place in the blob, or -1. */
    int numberOf(ChunkName name) {
        return numbers.getOrDefault(name, -1);
    }
}
