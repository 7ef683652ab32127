package idem.engine.checkpoint;

import idem.engine.futures.FutureName;
import idem.engine.links.Batch;
import idem.engine.links.Links;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One stored layer of a checkpoint. The batches are known only some time after the image is taken, and no later layer
 * builds on them.
 *
 * <pre>
 * layer = image                                        if no batch was in flight, or they follow in a layer of their own
 *       | image | batch* | image's length | "BAT1"     that layer's image is empty, and no image ends in this
 * batch = receiver, count, unresolved futures, length, body
 * </pre>
 */
public final class LayerBlob {
    private static final int MAGIC = 0x42415431;
    private static final int TRAILER_BYTES = 8;
    private static final int MOST_COPIED_BYTES = 1 << 20;

    private LayerBlob() {}

    /** Returns one layer, or two if the image is too large to be worth copying. */
    public static List<byte[]> of(byte[] image, List<Links.InFlight> inFlight) {
        if (inFlight.isEmpty()) {
            return List.of(image);
        }
        return image.length > MOST_COPIED_BYTES ? List.of(image, ofBatches(inFlight)) : List.of(join(image, inFlight));
    }

    /** Returns a layer that has only batches, so that an image can be built on without them. */
    public static byte[] ofBatches(List<Links.InFlight> inFlight) {
        return join(new byte[0], inFlight);
    }

    /** Returns the images in a checkpoint's layers. */
    public static List<byte[]> images(List<byte[]> layers) {
        return layers.stream()
                .map(LayerBlob::image)
                .filter(image -> image.length > 0)
                .toList();
    }

    private static byte[] join(byte[] image, List<Links.InFlight> inFlight) {
        long size = TRAILER_BYTES + (long) image.length;
        for (Links.InFlight link : inFlight) {
            for (Batch batch : link.batches()) {
                size += 3L * Integer.BYTES
                        + 2L * Long.BYTES * batch.unresolved().size()
                        + batch.body().length;
            }
        }
        ByteBuffer out = ByteBuffer.allocate(Math.toIntExact(size)).put(image);
        for (Links.InFlight link : inFlight) {
            for (Batch batch : link.batches()) {
                out.putInt(link.receiver()).putInt(batch.unresolved().size());
                batch.unresolved().forEach(name -> out.putLong(name.caller()).putLong(name.number()));
                out.putInt(batch.body().length).put(batch.body());
            }
        }
        return out.putInt(image.length).putInt(MAGIC).array();
    }

    private static byte[] image(byte[] blob) {
        int length = imageBytes(blob);
        return length == blob.length ? blob : Arrays.copyOf(blob, length);
    }

    /** Sends the batches that were in flight again. */
    public static void resend(byte[] blob, Links links) {
        ByteBuffer in = ByteBuffer.wrap(blob);
        in.position(imageBytes(blob));
        while (in.remaining() > TRAILER_BYTES) {
            int receiver = in.getInt();
            List<FutureName> unresolved = new ArrayList<>();
            for (int left = in.getInt(); left > 0; left--) {
                unresolved.add(new FutureName(in.getLong(), in.getLong()));
            }
            byte[] body = new byte[in.getInt()];
            in.get(body);
            links.extendReplay(receiver);
            links.send(receiver, new Batch(body, unresolved));
        }
    }

    private static int imageBytes(byte[] blob) {
        ByteBuffer in = ByteBuffer.wrap(blob);
        return in.getInt(blob.length - Integer.BYTES) == MAGIC ? in.getInt(blob.length - TRAILER_BYTES) : blob.length;
    }
}
