package idem.engine.run;

import idem.engine.ports.BlobRef;
import java.util.Arrays;

/**
 * One part of a shard's checkpoint. A checkpoint is a few layers, since each holds only what changed.
 *
 * @param blob where it is stored, perhaps beside other shards' layers of the same epoch
 */
public record Layer(int epoch, BlobRef blob, int offsetBytes, int lengthBytes) {
    /** Cuts this layer out of its blob's content. */
    public byte[] within(byte[] content) {
        return lengthBytes == content.length
                ? content
                : Arrays.copyOfRange(content, offsetBytes, offsetBytes + lengthBytes);
    }
}
