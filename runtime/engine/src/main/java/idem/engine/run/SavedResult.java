package idem.engine.run;

import idem.engine.ports.BlobRef;
import idem.engine.ports.ChunkedBlob;
import idem.verifier.stored.Tag;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A published result, each of whose chunks is synced on a quorum of machines. Most results are one chunk, and then the last two
 * fields take no room. Read them all through {@link #sha256} and {@link #chunks}.
 */
public record SavedResult(
        @Tag(1) String name,
        @Tag(2) BlobRef firstChunk,
        @Tag(3) List<BlobRef> laterChunks,
        @Tag(4) String joinedSha256) {
    /** Makes a result of one chunk. */
    public SavedResult(String name, BlobRef blob) {
        this(name, blob, List.of(), "");
    }

    public static SavedResult of(String name, String sha256, List<BlobRef> chunks) {
        List<BlobRef> later = List.copyOf(chunks.subList(1, chunks.size()));
        return new SavedResult(name, chunks.getFirst(), later, later.isEmpty() ? "" : sha256);
    }

    /** Returns the hash of all its bytes. */
    public String sha256() {
        return laterChunks.isEmpty() ? firstChunk.sha256() : joinedSha256;
    }

    public long size() {
        return firstChunk.size() + laterChunks.stream().mapToLong(BlobRef::size).sum();
    }

    /** Names its bytes, wherever they are. */
    public ChunkedBlob content() {
        return ChunkedBlob.of(sha256(), chunks());
    }

    /** Lists the blobs that hold its bytes, in order. */
    public List<BlobRef> chunks() {
        return laterChunks.isEmpty()
                ? List.of(firstChunk)
                : Stream.concat(Stream.of(firstChunk), laterChunks.stream()).toList();
    }

    /** Returns a digest of how it is cut into chunks, which is 0 if it is in one. Indexes store it, so it never changes. */
    public int cutDigest() {
        return laterChunks.isEmpty()
                ? 0
                : chunks().stream().map(BlobRef::sha256).toList().hashCode();
    }

    /** Says whether some chunk has no holder, which is how a recovery marks one that it did not find. */
    public boolean isMissing() {
        return chunks().stream().anyMatch(chunk -> chunk.holders().isEmpty());
    }

    /** Says whether another record of its name should take its place. */
    public boolean isMendedBy(SavedResult other) {
        return isMissing() && sha256().equals(other.sha256());
    }

    /** Changes the references to its chunks, which must go on naming the same bytes. */
    public SavedResult withChunks(UnaryOperator<BlobRef> change) {
        return of(name, sha256(), chunks().stream().map(change).toList());
    }

    /** Adds the holders from another record of the same {@link #content}. */
    public SavedResult alsoOn(SavedResult same) {
        List<BlobRef> own = chunks();
        List<BlobRef> others = same.chunks();
        return of(
                name,
                sha256(),
                IntStream.range(0, own.size())
                        .mapToObj(i -> own.get(i).alsoOn(others.get(i).holders()))
                        .toList());
    }
}
