package idem.engine.ports;

import idem.verifier.stored.Tag;
import java.util.List;
import java.util.stream.Stream;

/**
 * Names an immutable blob by its content.
 *
 * @param sha256 in lower-case hex
 * @param holders the disks that were asked to keep it, of which a majority had synced it; repair may have moved it since
 */
public record BlobRef(
        @Tag(1) String sha256, @Tag(2) int size, @Tag(3) List<Integer> holders) {
    public BlobRef alsoOn(List<Integer> moreHolders) {
        return new BlobRef(
                sha256,
                size,
                Stream.concat(holders.stream(), moreHolders.stream()).distinct().toList());
    }
}
