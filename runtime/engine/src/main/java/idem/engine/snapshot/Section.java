package idem.engine.snapshot;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of an image that later images can repeat, without reading or hashing what it was made from. It keeps its part of the
 * stream, but only points at its large arrays. So it may be repeated only while <b>none of those has changed.</b>
 */
public final class Section {
    final List<Chunk> stream;
    final List<@Nullable Chunk> arrays;
    final long heapBytes;
    final long waitingBytes;

    Section(List<Chunk> stream, List<@Nullable Chunk> arrays, long heapBytes, long waitingBytes) {
        this.stream = stream;
        this.arrays = arrays;
        this.heapBytes = heapBytes;
        this.waitingBytes = waitingBytes;
    }

    /** Returns the size of the copy that it keeps. */
    public long keptBytes() {
        return stream.stream().mapToLong(chunk -> chunk.length).sum();
    }
}
