package idem.engine.ports;

import idem.verifier.stored.Tag;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names an immutable blob by its content.
 *
 * @param sha256 in lower-case hex
 * @param holders the disks that were asked to keep it, of which a majority had synced it; repair may have moved it since
 * @param source null, unless it is a chunk of input that stays in a bucket; it then has no holders
 * @param inPack null, unless it is a small result that is being read, or is a run's input; only its pack is then stored, and has holders
 */
public record BlobRef(
        @Tag(1) String sha256,
        @Tag(2) int size,
        @Tag(3) List<Integer> holders,
        @Tag(4) @Nullable BucketRange source,
        @Tag(5) @Nullable InPack inPack) {
    /** The blob that has some bytes among others, and where they begin. */
    public record InPack(@Tag(1) BlobRef pack, @Tag(2) int offset) {}

    public BlobRef(String sha256, int size, List<Integer> holders) {
        this(sha256, size, holders, null);
    }

    public BlobRef(String sha256, int size, List<Integer> holders, @Nullable BucketRange source) {
        this(sha256, size, holders, source, null);
    }

    /** Returns the blob that the store must keep for this one. */
    public BlobRef stored() {
        return inPack == null ? this : inPack.pack();
    }

    public boolean isInBucket() {
        return source != null;
    }

    public BlobRef alsoOn(List<Integer> moreHolders) {
        return new BlobRef(
                sha256,
                size,
                Stream.concat(holders.stream(), moreHolders.stream()).distinct().toList());
    }
}
