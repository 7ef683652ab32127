package idem.cluster.input;

import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Fetches blobs, and takes those that are in packs out of them. It keeps the latest packs, since neighbours are mostly read together. It is thread-safe. */
public final class PackReader {
    private static final int KEPT_BYTES = 16 << 20;
    private static final int KEPT_PACKS = 1024;

    private final Function<BlobRef, byte[]> source;
    private final SequencedMap<String, Pack> recent = new LinkedHashMap<>();
    private long recentBytes;

    /** Takes a {@code source} of whole blobs, which checks their hashes. What that throws is thrown here. */
    public PackReader(Function<BlobRef, byte[]> source) {
        this.source = source;
    }

    /** Returns bytes with the blob's hash. */
    public byte[] read(BlobRef blob) {
        BlobRef.InPack place = blob.inPack();
        if (place == null) {
            return source.apply(blob);
        }
        byte[] pack = packOf(place.pack()).bytes(place.pack());
        Objects.checkFromIndexSize(place.offset(), blob.size(), pack.length);
        return checked(blob, Arrays.copyOfRange(pack, place.offset(), place.offset() + blob.size()));
    }

    /** Returns what was taken from a pack, if that has the blob's hash. */
    static byte[] checked(BlobRef blob, byte[] own) {
        if (!Sha256.of(own).equals(blob.sha256())) {
            throw new UncheckedIOException(new IOException(
                    "its bytes in the cluster lack its hash; suspect a machine, and run the program again"));
        }
        return own;
    }

    private synchronized Pack packOf(BlobRef blob) {
        Pack pack = recent.get(blob.sha256());
        if (pack == null) {
            pack = new Pack(blob.size());
            recentBytes += pack.size;
        }
        recent.putLast(blob.sha256(), pack);
        while (recentBytes > KEPT_BYTES || recent.size() > KEPT_PACKS) {
            recentBytes -= recent.pollFirstEntry().getValue().size;
        }
        return pack;
    }

    /** Those who want the same pack wait for one fetch. */
    private final class Pack {
        final int size;
        private byte @Nullable [] bytes;

        Pack(int size) {
            this.size = size;
        }

        synchronized byte[] bytes(BlobRef blob) {
            if (bytes == null) {
                bytes = source.apply(blob);
            }
            return bytes;
        }
    }
}
