package idem.engine.run;

import idem.engine.ports.BlobRef;
import idem.engine.ports.ChunkedBlob;
import idem.engine.ports.PackedResult;
import idem.engine.wire.Paged;
import idem.verifier.stored.Tag;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A published result, each of whose chunks is synced on a quorum of machines. It is one chunk, or several in a row, or a slice of one
 * that it shares with other results, a <em>pack</em>. Read the fields through {@link #sha256} and {@link #chunks}.
 *
 * @param ownSha256 empty if it is that of the only chunk
 */
@Paged(page = ResultPage.class, binder = ResultList.Binder.class)
public record SavedResult(
        @Tag(1) String name,
        @Tag(2) BlobRef firstChunk,
        @Tag(3) List<BlobRef> laterChunks,
        @Tag(4) String ownSha256,
        @Tag(5) @Nullable Slice slice) {
    /** Where a result lies in its pack. */
    public record Slice(@Tag(1) int offset, @Tag(2) int size) {}

    /** Makes a result of one chunk. */
    public SavedResult(String name, BlobRef blob) {
        this(name, blob, List.of(), "", null);
    }

    public static SavedResult of(String name, String sha256, List<BlobRef> chunks) {
        List<BlobRef> later = List.copyOf(chunks.subList(1, chunks.size()));
        return new SavedResult(name, chunks.getFirst(), later, later.isEmpty() ? "" : sha256, null);
    }

    public static SavedResult of(PackedResult result, BlobRef pack) {
        return new SavedResult(
                result.name(), pack, List.of(), result.sha256(), new Slice(result.offset(), result.size()));
    }

    /** Returns the hash of all its bytes. */
    public String sha256() {
        return laterChunks.isEmpty() && slice == null ? firstChunk.sha256() : ownSha256;
    }

    public long size() {
        return slice != null
                ? slice.size()
                : firstChunk.size()
                        + laterChunks.stream().mapToLong(BlobRef::size).sum();
    }

    public boolean isPacked() {
        return slice != null;
    }

    /** Lists blobs whose bytes, one after another, are just the result's. They are its {@link #chunks}, unless it is in a pack. */
    public List<BlobRef> pieces() {
        return slice == null
                ? chunks()
                : List.of(new BlobRef(
                        ownSha256, slice.size(), List.of(), null, new BlobRef.InPack(firstChunk, slice.offset())));
    }

    /** Names its bytes and the chunks that hold them, wherever those are. */
    public ChunkedBlob content() {
        return ChunkedBlob.of(sha256(), chunks());
    }

    /** Lists the blobs that the store keeps for it. If it {@link #isPacked}, that is its whole pack, so a reader wants its {@link #pieces}. */
    public List<BlobRef> chunks() {
        return laterChunks.isEmpty()
                ? List.of(firstChunk)
                : Stream.concat(Stream.of(firstChunk), laterChunks.stream()).toList();
    }

    /** Returns a digest of how it is cut or packed, which is 0 if it is one blob. Indexes store it, so it never changes. */
    public int cutDigest() {
        if (laterChunks.isEmpty()) {
            return slice == null ? 0 : List.of(firstChunk.sha256()).hashCode();
        }
        return chunks().stream().map(BlobRef::sha256).toList().hashCode();
    }

    /** Says whether some chunk has no holder, which is how a recovery marks one that it did not find. */
    public boolean isMissing() {
        return chunks().stream().anyMatch(chunk -> chunk.holders().isEmpty());
    }

    /** Says whether another record of its name should take its place. */
    public boolean isMendedBy(SavedResult other) {
        return isMissing() && sha256().equals(other.sha256());
    }

    /** Says whether another record of its name adds nothing to it, so that the shard which offers that may let go of its bytes. */
    public boolean standsFor(SavedResult other) {
        return sha256().equals(other.sha256()) && (!isMissing() || other.isMissing());
    }

    /** Returns whichever of two records of a name is to be kept, of which this is the earlier. */
    public SavedResult orMended(SavedResult other) {
        return isMendedBy(other) ? other : this;
    }

    /** Returns a result with the same bytes in the same place, under another name. */
    public SavedResult named(String otherName) {
        return new SavedResult(otherName, firstChunk, laterChunks, ownSha256, slice);
    }

    /** Changes the references to its chunks, which must go on naming the same bytes. */
    public SavedResult withChunks(UnaryOperator<BlobRef> change) {
        return in(chunks().stream().map(change).toList());
    }

    /** Adds the holders from another record of the same {@link #content}. */
    public SavedResult alsoOn(SavedResult same) {
        List<BlobRef> own = chunks();
        List<BlobRef> others = same.chunks();
        return in(IntStream.range(0, own.size())
                .mapToObj(i -> own.get(i).alsoOn(others.get(i).holders()))
                .toList());
    }

    private SavedResult in(List<BlobRef> chunks) {
        return new SavedResult(
                name, chunks.getFirst(), List.copyOf(chunks.subList(1, chunks.size())), ownSha256, slice);
    }
}
