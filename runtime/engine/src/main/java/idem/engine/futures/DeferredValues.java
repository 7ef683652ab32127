package idem.engine.futures;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The large values that a shard's image leaves out, because the shard keeps them only in case another asks. Most have
 * been read by all who ever will. So they wait until the epoch's pins have all come, and those that are pinned then make
 * a last layer of the checkpoint. The commit forgets the rest.
 *
 * <pre>
 * layer = (caller:8, number:8, count, that many words)* | "VAL1"
 * </pre>
 */
public final class DeferredValues {
    private static final int MAGIC = 0x56414C31;
    private static final int HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

    private final Map<FutureName, int[]> values = new LinkedHashMap<>();

    public static boolean isLayer(byte[] layer) {
        return wrap(layer).getInt(layer.length - Integer.BYTES) == MAGIC;
    }

    /** Adds the values of a layer to a table that the rest of its checkpoint has been restored to. */
    public static void restore(byte[] layer, FutureTable table) {
        for (ByteBuffer in = wrap(layer); in.remaining() > Integer.BYTES; ) {
            var name = new FutureName(in.getLong(), in.getLong());
            int[] words = new int[in.getInt()];
            in.asIntBuffer().get(words);
            in.position(in.position() + Integer.BYTES * words.length);
            table.keepForOthers(name, words);
        }
    }

    public boolean isEmpty() {
        return values.isEmpty();
    }

    /** Returns the size of a future's value, or zero if that is not among these. */
    public long bytesOf(FutureName name) {
        int[] words = values.get(name);
        return words == null ? 0 : (long) Integer.BYTES * words.length;
    }

    /** Takes some of the values out, and returns them. */
    public DeferredValues take(Predicate<FutureName> wanted) {
        var taken = new DeferredValues();
        taken.values.putAll(values);
        taken.values.keySet().removeIf(wanted.negate());
        values.keySet().removeAll(taken.values.keySet());
        return taken;
    }

    public byte[] toLayer() {
        long size = values.values().stream()
                .mapToLong(words -> HEADER_BYTES + (long) Integer.BYTES * words.length)
                .sum();
        byte[] layer = new byte[Math.toIntExact(size + Integer.BYTES)];
        ByteBuffer out = wrap(layer);
        values.forEach((name, words) -> {
            out.putLong(name.caller()).putLong(name.number()).putInt(words.length);
            out.asIntBuffer().put(words);
            out.position(out.position() + Integer.BYTES * words.length);
        });

        out.putInt(MAGIC);
        return layer;
    }

    void add(Cell cell) {
        values.put(cell.name(), cell.reply());
    }

    private static ByteBuffer wrap(byte[] layer) {
        return ByteBuffer.wrap(layer).order(ByteOrder.LITTLE_ENDIAN);
    }
}
