package idem.cluster.client;

import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes results out of their packs. It keeps the latest few packs, since results are mostly read in the order saved. It is thread-safe. */
public final class PackReader {
    private static final int PACKS_KEPT = 16;

    private final Function<BlobRef, byte[]> source;
    private final SequencedMap<String, Pack> recent = new LinkedHashMap<>();

    /** Takes a {@code source} of blobs, which checks their hashes. What that throws is thrown here. */
    public PackReader(Function<BlobRef, byte[]> source) {
        this.source = source;
    }

    /** Returns the bytes of a result that {@link SavedResult#isPacked}. */
    public byte[] read(SavedResult result) {
        SavedResult.Slice slice = Objects.requireNonNull(result.slice());
        byte[] pack = packOf(result.firstChunk()).bytes(result.firstChunk());
        byte[] own = Arrays.copyOfRange(pack, slice.offset(), slice.offset() + slice.size());
        if (!Sha256.of(own).equals(result.sha256())) {
            throw new ClusterException("the bytes that were stored for " + result.name()
                    + " lack its hash; suspect a machine, and run the program again");
        }
        return own;
    }

    private synchronized Pack packOf(BlobRef blob) {
        Pack pack = recent.computeIfAbsent(blob.sha256(), _ -> new Pack());
        recent.putLast(blob.sha256(), pack);
        if (recent.size() > PACKS_KEPT) {
            recent.pollFirstEntry();
        }
        return pack;
    }

    /** Those who want the same pack wait for one fetch. */
    private final class Pack {
        private byte @Nullable [] bytes;

        synchronized byte[] bytes(BlobRef blob) {
            if (bytes == null) {
                bytes = source.apply(blob);
            }
            return bytes;
        }
    }
}
