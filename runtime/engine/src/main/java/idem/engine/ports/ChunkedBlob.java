package idem.engine.ports;

import idem.verifier.stored.Tag;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Names immutable bytes of any length, and says nothing of where they are. Each chunk is an ordinary blob, so it is stored,
 * fetched, checked and repaired by itself. Chunks may differ in size, and the same bytes may be cut in more than one way.
 *
 * @param sha256 of all the bytes, in lower-case hex, as {@code sha256sum} gives it
 * @param chunks in order; there is at least one, and only a sole one may be empty
 */
public record ChunkedBlob(@Tag(1) String sha256, @Tag(2) List<Chunk> chunks) {
    /** The size at which writers cut. A few dozen such chunks fit in a small heap, and a terabyte has 131,072. */
    public static final int CHUNK_BYTES = 8 << 20;

    /** One chunk, whose {@code end} is the position that follows its last byte. */
    public record Chunk(@Tag(1) String sha256, @Tag(2) long end) {}

    /** Names the bytes of some blobs, one after another, whose hash together is {@code sha256}. */
    public static ChunkedBlob of(String sha256, List<BlobRef> blobs) {
        List<Chunk> chunks = new ArrayList<>();
        long end = 0;
        for (BlobRef blob : blobs) {
            end += blob.size();
            chunks.add(new Chunk(blob.sha256(), end));
        }
        return new ChunkedBlob(sha256, List.copyOf(chunks));
    }

    public long size() {
        return chunks.getLast().end();
    }

    /** Returns the index of the chunk that holds the byte at {@code position}. */
    public int indexAt(long position) {
        Objects.checkIndex(position, size());
        int found = Collections.binarySearch(chunks, new Chunk("", position), Comparator.comparingLong(Chunk::end));
        return found < 0 ? -found - 1 : found + 1;
    }

    /** Returns the position of a chunk's first byte. */
    public long startOf(int index) {
        return index == 0 ? 0 : chunks.get(index - 1).end();
    }

    /** Refers to a chunk without naming a holder, so {@link Blobs#get} asks the control group where it is. */
    public BlobRef blob(int index) {
        Chunk chunk = chunks.get(index);
        return new BlobRef(chunk.sha256(), Math.toIntExact(chunk.end() - startOf(index)), List.of());
    }
}
