package idem.engine.shard;

import idem.engine.ports.PackedResult;
import idem.engine.run.SavedResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All the bytes of a result that has been published.
 *
 * @param packed null unless its only chunk is a pack, which other results share
 */
record ResultContent(
        String sha256, List<ResultChunk> chunks, @Nullable PackedResult packed) {
    ResultContent(String sha256, List<ResultChunk> chunks) {
        this(sha256, chunks, null);
    }

    /** Says whether the result can be offered for saving. */
    boolean isStored() {
        for (ResultChunk chunk : chunks) {
            if (!chunk.isStored() || chunk.awaitsKeeping()) {
                return false;
            }
        }
        return true;
    }

    /** Leaves out what the uploader counts. A pack's bytes count for as long as its results wait, even if only the store has them. */
    int bytes() {
        ResultChunk first = chunks.getFirst();
        if (packed != null) {
            return packed.size();
        }
        return first.isWholeResult() ? first.bytesInMemory() : 0;
    }

    SavedResult savedAs(String name) {
        return packed != null
                ? SavedResult.of(packed, chunks.getFirst().blob())
                : SavedResult.of(
                        name, sha256, chunks.stream().map(ResultChunk::blob).toList());
    }
}
