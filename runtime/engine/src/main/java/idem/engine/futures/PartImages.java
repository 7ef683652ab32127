package idem.engine.futures;

import static java.util.Objects.requireNonNull;

import idem.engine.calls.Outline;
import idem.engine.calls.SharedParts;
import idem.engine.calls.SharedParts.Part;
import idem.engine.calls.SharedParts.Source;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.snapshot.Sealed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes or reads the shared parts in one image. Each is stored once however many objects hold it, and is read into the node's
 * {@link SharedParts}, so that it is still one object afterwards. This is what follows a part's source:
 *
 * <pre>
 * part = nothing, if this image has stored it already
 *      | 0 class and length                                it is borrowed
 *      | 1 length in words, an array of primitives         it is a large one
 *      | 2 count, count x (source, part), count, blocks    an {@link Outline}: its holes, and its words
 * </pre>
 */
public final class PartImages {
    private static final int BORROWED = 0;
    private static final int PRIMITIVES = 1;
    private static final int OUTLINE = 2;

    private final FutureTable table;
    private final SharedParts parts;
    private final Map<Source, Object> stored = new HashMap<>();

    public PartImages(FutureTable table) {
        this.table = table;
        parts = table.sharedParts();
        parts.prune();
    }

    /** {@return null unless objects may share this one} */
    public @Nullable Part partOf(Object value) {
        return parts.partOf(value);
    }

    /** Returns about the size of a part, or zero if the object is none or is blank for this shard. */
    public long sizeBytes(Object value) {
        Part part = parts.partOf(value);
        return part == null || table.borrowed().isBlank(part) ? 0 : (long) Integer.BYTES * part.words();
    }

    public void write(Part part, Object value, CellWriter held, ImageWriter out) {
        if (stored.containsKey(part.source())) {
            return;
        }
        // A string can't be made first and filled later.
        Cell lender = value instanceof String ? null : table.borrowed().lenderOf(part);
        if (lender == null) {
            store(part, value, out);
            return;
        }
        var _ = held.add(lender);
        out.writeInt(BORROWED);
        out.writeBlank(value);
    }

    /** Reads a part that the object with the id {@code holder} has. */
    public Object read(long holder, Source source, ImageReader in) {
        Object known = stored.get(source);
        if (known != null) {
            return known;
        }
        int form = in.readInt();
        if (form == BORROWED) {
            return table.borrowed().blank(holder, source, in.readBlank());
        }
        Object value = form == PRIMITIVES
                ? parts.share(source, in.readInt(), in.readPrimitives())
                : readOutline(holder, source, in);
        stored.put(source, value);
        return value;
    }

    private void store(Part part, Object value, ImageWriter out) {
        if (stored.putIfAbsent(part.source(), value) != null) {
            return;
        }
        if (part.isLarge() && value.getClass().isArray() && !(value instanceof Object[])) {
            out.writeInt(PRIMITIVES);
            out.writeInt(part.words());
            out.writePrimitives(value);
            return;
        }
        Outline outline = parts.outlineOf(table.values(), part, value);
        out.writeInt(OUTLINE);
        out.writeInt(outline.holes().size());
        for (Source hole : outline.holes()) {
            Object inner = requireNonNull(parts.find(hole));
            hole.write(out);
            store(requireNonNull(parts.partOf(inner)), inner, out);
        }
        out.writeInt(outline.blocks().size());
        outline.blocks().forEach(out::writeLasting);
    }

    private Object readOutline(long holder, Source source, ImageReader in) {
        List<Object> holes = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            holes.add(read(holder, Source.read(in), in));
        }
        List<Sealed> blocks = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            blocks.add(in.readSealed());
        }
        return Outline.read(table.values(), parts, source, blocks, holes);
    }
}
