package idem.engine.checkpoint;

import idem.engine.ports.BlobRef;
import idem.verifier.stored.Tag;
import java.util.Arrays;
import java.util.List;

/**
 * One part of a shard's checkpoint. A checkpoint is a few layers, since each holds only what changed.
 *
 * @param blob where it is stored, perhaps beside other shards' layers of the same epoch
 */
public record Layer(
        @Tag(1) int epoch,
        @Tag(2) BlobRef blob,
        @Tag(3) int offsetBytes,
        @Tag(4) int lengthBytes) {
    private static final BlobRef IN_PACKS = new BlobRef("", 0, List.of());

    /** Stands for the image that the wiring left. The run's packs hold it, so what never changes is never stored again. */
    public static Layer initial(int lengthBytes) {
        return new Layer(0, IN_PACKS, 0, lengthBytes);
    }

    /** Stands for a part of an interim checkpoint, which no disk has. Its {@code name} must be unique within its shard. */
    public static Layer inMemory(int epoch, String name, int lengthBytes) {
        return new Layer(epoch, new BlobRef(name, lengthBytes, List.of()), 0, lengthBytes);
    }

    public boolean isInMemory() {
        return !isInitial() && blob.holders().isEmpty();
    }

    public boolean isInitial() {
        return epoch == 0;
    }

    /** Cuts this layer out of its blob's content. */
    public byte[] within(byte[] content) {
        return lengthBytes == content.length
                ? content
                : Arrays.copyOfRange(content, offsetBytes, offsetBytes + lengthBytes);
    }
}
