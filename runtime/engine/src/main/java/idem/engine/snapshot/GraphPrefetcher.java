package idem.engine.snapshot;

import idem.verifier.heap.RawFields;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads what lies near the roots of several graphs into the cache. Code that walks one graph waits for each miss before it can
 * ask for the next, but the processor overlaps those of one level of many graphs.
 */
public final class GraphPrefetcher {
    private static final int LEVELS = 3;
    private static final int MOST_OBJECTS = 256;
    private static final int MOST_ELEMENTS = 8;
    private static final int MOST_ARRAY_BYTES = 768;
    private static final int CACHE_LINE_BYTES = 64;

    private final ClassValue<Shape> shapes;
    private final @Nullable Object[] found = new Object[MOST_OBJECTS];
    private int count;

    /** Keeps the JIT from leaving the reads out. */
    @SuppressWarnings("unused")
    private long sum;

    /** Makes one that does not look into the instances of external classes. */
    public GraphPrefetcher(Predicate<Class<?>> isExternal) {
        EXT = isExternal;
        shapes = SH;
    }
    static Predicate<Class<?>> EXT;
    static final ClassValue<Shape> SH = new ClassValue<>() {
            @Override
            protected Shape computeValue(Class<?> type) {
                return Shape.of(EXT.test(type) ? Object.class : type);
            }
        };

    public void add(@Nullable Object root) {
        if (root != null && count < MOST_OBJECTS) {
            found[count++] = root;
        }
    }

    /** Reads the graphs of the roots that were added, which no other thread may be changing. */
    public void run() {
        for (int level = 0, from = 0; level < LEVELS; level++) {
            int to = count;
            readHeaders(from, to);
            for (; from < to; from++) {
                expand(found[from]);
            }
        }
        Arrays.fill(found, 0, count, null);
        count = 0;
    }

    private void readHeaders(int from, int to) {
        long headers = 0;
        for (int i = from; i < to; i++) {
            headers += IdentityHashes.headerOf(found[i]);
        }
        sum += headers;
    }

    private void expand(Object object) {
        Shape shape = SH.get(object.getClass());
        if (shape.kind == Kind.PRIMITIVE_ARRAY) {
            long base = ArrayBytes.base(object);
            int bytes = 0;
            for (int at = (int) Math.min(ArrayBytes.size(object), MOST_ARRAY_BYTES) - 1; at >= 0; at -= CACHE_LINE_BYTES) {
                bytes += RawFields.getByte(object, base + at);
            }
            sum += bytes;
        } else if (shape.kind == Kind.REFERENCE_ARRAY) {
            Object[] elements = (Object[]) object;
            for (int i = Math.min(elements.length, MOST_ELEMENTS) - 1; i >= 0; i--) {
                add(elements[i]);
            }
        } else {
            for (long offset : shape.referenceOffsets) {
                add(RawFields.getReference(object, offset));
            }
        }
    }
}
