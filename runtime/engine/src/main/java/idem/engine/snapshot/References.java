package idem.engine.snapshot;

import org.jspecify.annotations.Nullable;

/**
 * Writes or reads a series of references in a page's block. Neighbours tend to refer to neighbours, so each number is given
 * by its distance from the one before.
 *
 * <pre>
 * reference = 0               null
 *           | 2n+1            the object whose number is n (zigzag-coded) past the last
 *           | 2(n+1) value    a box of the nth class
 * </pre>
 */
final class References {
    private static final Shape[] BOXES = Kind.BOXES.stream().map(Shape::of).toArray(Shape[]::new);

    private final ObjectTable table;
    private int last;

    References(ObjectTable table) {
        this.table = table;
    }

    static boolean isBox(Object object) {
        return boxOf(object) >= 0;
    }

    /** Returns a writer of many references, which must be flushed before anything else is written. */
    Prefetcher writerTo(ValueWriter out) {
        return new Prefetcher(referent -> write(referent, out));
    }

    void write(@Nullable Object referent, ValueWriter out) {
        if (referent == null) {
            out.writeCount(0);
            return;
        }
        int box = boxOf(referent);
        if (box >= 0) {
            out.writeCount(2L * (box + 1));
            BOXES[box].writePrimitives(referent, out);
            return;
        }
        int number = table.numberOfMember(referent);
        long distance = (long) number - last;
        out.writeCount((distance << 1 ^ distance >> 63) << 1 | 1);
        last = number;
    }

    /** A reference that a later block replaces may give null, or any object: its own may have gone since. */
    @Nullable
    Object read(ValueReader in) {
        long code = in.readCount();
        if ((code & 1) == 0) {
            return code == 0 ? null : BOXES[(int) (code >>> 1) - 1].readBox(in);
        }
        last += (int) (code >>> 2 ^ -(code >>> 1 & 1));
        return table.get(last);
    }

    private static int boxOf(Object object) {
        if (object instanceof Number || object instanceof Boolean || object instanceof Character) {
            Class<?> type = object.getClass();
            for (int box = 0; box < BOXES.length; box++) {
                if (BOXES[box].type == type) {
                    return box;
                }
            }
        }
        return -1;
    }
}
