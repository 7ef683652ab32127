package idem.engine.snapshot;

import idem.verifier.heap.RawFields;
import idem.verifier.heap.StaticObjects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Estimates the memory that a graph has to itself, without writing an image. It runs none of the program's code. */
public final class Scale {
    private static final int HEADER_BYTES = 16;
    private static final int FIELD_BYTES = 8;
    private static final int ELEMENT_BYTES = 4;

    private final Predicate<Class<?>> isExternal;
    private final Predicate<Object> isShared;

    /** What was found, and how many references had to be followed for that. */
    public record Weight(long bytes, long references) {}

    /** Makes a scale that leaves out what {@link Externals} would, and constants. */
    public Scale(StaticObjects statics, Predicate<Class<?>> isExternal, Predicate<Object> isShared) {
        this(
                isExternal,
                object -> (statics.includesAny(object.getClass()) && statics.numberOf(object) >= 0)
                        || isShared.test(object));
    }

    private Scale(Predicate<Class<?>> isExternal, Predicate<Object> isShared) {
        this.isExternal = isExternal;
        this.isShared = isShared;
    }

    /** Says whether a program's constants take less than so many {@code bytes}. */
    public static boolean areBelow(StaticObjects constants, long bytes) {
        return new Scale(_ -> false, _ -> false).weigh(constants.roots(), bytes).bytes() < bytes;
    }

    /** Says, at far less cost than {@link #weigh}, whether a graph surely takes no more than a few {@code bytes}. */
    public boolean isWithin(@Nullable Object root, int bytes) {
        return leftAfter(root, bytes) >= 0;
    }

    /** Stops once it has found {@code mostBytes}. */
    public Weight weigh(@Nullable Object[] roots, long mostBytes) {
        var met = new Identities();
        var _ = met.findOrAdd(roots, 0);
        long bytes = 0;
        long references = 0;
        for (int number = 0; number < met.count() && bytes < mostBytes; number++) {
            Object object = met.get(number);
            Shape shape = Shape.of(object.getClass());
            bytes += bytesOf(object, shape);
            int count = referencesIn(object, shape);
            references += count;
            for (int i = 0; i < count && bytes + (long) HEADER_BYTES * (met.count() - number) < 2 * mostBytes; i++) {
                Object next = referent(object, shape, i);
                if (next != null && isOwn(next)) {
                    var _ = met.findOrAdd(next, number);
                }
            }
        }
        return new Weight(Math.min(bytes, mostBytes), references);
    }

    /** Counts an object as often as it is reached, so a cycle uses up all the bytes. */
    private long leftAfter(@Nullable Object object, long bytes) {
        if (object == null || isExternal.test(object.getClass())) {
            return bytes;
        }
        Shape shape = Shape.of(object.getClass());
        long left = bytes - bytesOf(object, shape);
        for (int i = referencesIn(object, shape) - 1; i >= 0 && left >= 0; i--) {
            left = leftAfter(referent(object, shape, i), left);
        }
        return left;
    }

    private boolean isOwn(Object object) {
        return !isExternal.test(object.getClass()) && !isShared.test(object);
    }

    private static long bytesOf(Object object, Shape shape) {
        return HEADER_BYTES
                + switch (shape.kind) {
                    case PRIMITIVE_ARRAY -> ArrayBytes.size(object);
                    case REFERENCE_ARRAY -> (long) ELEMENT_BYTES * ((Object[]) object).length;
                    case STRING -> (long) HEADER_BYTES + ((String) object).length();
                    default -> (long) FIELD_BYTES * (shape.primitives.length + shape.referenceOffsets.length);
                };
    }

    private static int referencesIn(Object object, Shape shape) {
        return object instanceof Object[] elements ? elements.length : shape.referenceOffsets.length;
    }

    private static @Nullable Object referent(Object object, Shape shape, int index) {
        return object instanceof Object[] elements
                ? elements[index]
                : RawFields.getReference(object, shape.referenceOffsets[index]);
    }
}
