package idem.engine.snapshot;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which chunks one blob holds, without their bytes. */
final class BlobIndex {
    private final long seal;
    private final int storedBytes;
    private final Map<ChunkName, Integer> numbers;

    BlobIndex(long seal, int storedBytes, List<ChunkName> chunks) {
        this(seal, storedBytes, HashMap.newHashMap(chunks.size()));
        for (int i = 0; i < chunks.size(); i++) {
            numbers.put(chunks.get(i), i);
        }
    }

    private BlobIndex(long seal, int storedBytes, Map<ChunkName, Integer> numbers) {
        this.seal = seal;
        this.storedBytes = storedBytes;
        this.numbers = numbers;
    }

    BlobIndex storedIn(int bytes) {
        return new BlobIndex(seal, bytes, numbers);
    }

    BlobIndex emptied() {
        return new BlobIndex(seal, storedBytes, Map.of());
    }

    /** Returns the hash of the blob's manifest, which tells it from every other blob. */
    long seal() {
        return seal;
    }

    int storedBytes() {
        return storedBytes;
    }

    /** Returns the chunk's place in the blob, or -1. */
    int numberOf(ChunkName name) {
        return numbers.getOrDefault(name, -1);
    }
}
