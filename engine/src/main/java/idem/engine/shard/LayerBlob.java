package idem.engine.shard;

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
 * image's length | image | for each batch in flight: receiver, count, unsettled futures, length, packet
 * </pre>
 */
final class LayerBlob {
    private LayerBlob() {}

    static byte[] of(byte[] image, List<Links.InFlight> inFlight) {
        long size = Integer.BYTES + (long) image.length;
        for (Links.InFlight link : inFlight) {
            for (Batch batch : link.batches()) {
                size += 3L * Integer.BYTES + 2L * Long.BYTES * batch.unsettled().size() + batch.packet().length;
            }
        }
        ByteBuffer out =
                ByteBuffer.allocate(Math.toIntExact(size)).putInt(image.length).put(image);
        for (Links.InFlight link : inFlight) {
            for (Batch batch : link.batches()) {
                out.putInt(link.receiver()).putInt(batch.unsettled().size());
                batch.unsettled().forEach(name -> out.putLong(name.caller()).putLong(name.number()));
                out.putInt(batch.packet().length).put(batch.packet());
            }
        }
        return out.array();
    }

    static byte[] image(byte[] blob) {
        return Arrays.copyOfRange(
                blob, Integer.BYTES, Integer.BYTES + ByteBuffer.wrap(blob).getInt());
    }

    /** Sends the batches that were in flight again. */
    static void resend(byte[] blob, Links links) {
        ByteBuffer in = ByteBuffer.wrap(blob);
        in.position(Integer.BYTES + in.getInt());
        while (in.hasRemaining()) {
            int receiver = in.getInt();
            List<FutureName> unsettled = new ArrayList<>();
            for (int left = in.getInt(); left > 0; left--) {
                unsettled.add(new FutureName(in.getLong(), in.getLong()));
            }
            byte[] packet = new byte[in.getInt()];
            in.get(packet);
            links.send(receiver, new Batch(packet, unsettled));
        }
    }
}
