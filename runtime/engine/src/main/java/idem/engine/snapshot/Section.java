package idem.engine.snapshot;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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

    public boolean hasBytesOf(Section other) {
        return namesOf(stream).equals(namesOf(other.stream)) && namesOf(arrays).equals(namesOf(other.arrays));
    }

    /** Returns the size of the copy that it keeps. */
    public long keptBytes() {
        return stream.stream().mapToLong(chunk -> chunk.length).sum();
    }

    private static List<Optional<ChunkName>> namesOf(List<? extends @Nullable Chunk> chunks) {
        List<Optional<ChunkName>> names = new ArrayList<>();
        for (Chunk chunk : chunks) {
            names.add(chunk == null ? Optional.empty() : Optional.of(chunk.name));
        }
        return names;
    }
}
