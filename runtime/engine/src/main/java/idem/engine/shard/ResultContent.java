package idem.engine.shard;

import idem.engine.run.SavedResult;
import java.util.List;

/** All the bytes of a result that has been published. */
record ResultContent(String sha256, List<ResultChunk> chunks) {
    /** Says whether the result can be offered for saving. */
    boolean isStored() {
        return chunks.stream().allMatch(chunk -> chunk.isStored() && !chunk.awaitsKeeping());
    }

    SavedResult savedAs(String name) {
        return SavedResult.of(
                name, sha256, chunks.stream().map(ResultChunk::blob).toList());
    }
}
