package idem.engine.snapshot;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which chunks one blob holds, without their bytes. */
final class BlobIndex {
    private final long seal;
    private final int storedBytes;
    private final Map<ChunkName, Integer> numbers;
    private final boolean reliable;

    BlobIndex(long seal, int storedBytes, List<ChunkName> chunks) {
        this(seal, storedBytes, HashMap.newHashMap(chunks.size()), true);
        for (int i = 0; i < chunks.size(); i++) {
            numbers.put(chunks.get(i), i);
        }
    }

    private BlobIndex(long seal, int storedBytes, Map<ChunkName, Integer> numbers, boolean reliable) {
        this.seal = seal;
        this.storedBytes = storedBytes;
        this.numbers = numbers;
        this.reliable = reliable;
    }

    BlobIndex stored(int bytes, boolean safely) {
        return new BlobIndex(seal, bytes, numbers, safely);
    }

    boolean isReliable() {
        return reliable;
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
