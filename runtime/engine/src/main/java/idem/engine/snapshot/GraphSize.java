package idem.engine.snapshot;

import idem.verifier.heap.RawFields;
import idem.verifier.heap.StaticObjects;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Weighs a graph before it is written, and gives up early on a large one. */
public final class GraphSize {
    /** Writing an object takes as long as writing this much of an array does, or longer. */
    private static final int BYTES_PER_OBJECT = 64;

    private GraphSize() {}

    public static boolean isAtMost(long bytes, Object root, StaticObjects statics, Externals externals) {
        return of(bytes, root, statics, externals).isPresent();
    }

    /** Returns its size in bytes, or nothing if that is over {@code mostBytes}. */
    public static OptionalLong of(long mostBytes, Object root, StaticObjects statics, Externals externals) {
        Set<Object> met = Collections.newSetFromMap(new IdentityHashMap<>());
        List<@Nullable Object> pending = new ArrayList<>();
        pending.add(root);
        long left = mostBytes;
        while (!pending.isEmpty()) {
            Object object = pending.removeLast();
            if (object == null || isConstant(object, statics) || !met.add(object)) {
                continue;
            }
            Shape shape = Shape.of(externals.isExternal(object.getClass()) ? Object.class : object.getClass());
            left -= BYTES_PER_OBJECT
                    + switch (shape.kind) {
                        case PRIMITIVE_ARRAY -> ArrayBytes.size(object);
                        case REFERENCE_ARRAY -> (long) Long.BYTES * Array.getLength(object);
                        case STRING -> ((String) object).length();
                        default -> 0;
                    };
            if (left < 0 || shape.kind == Kind.BOUND_TO_JVM) {
                return OptionalLong.empty();
            }
            if (shape.kind == Kind.REFERENCE_ARRAY) {
                Collections.addAll(pending, (Object[]) object);
            }
            for (long offset : shape.referenceOffsets) {
                pending.add(RawFields.getReference(object, offset));
            }
        }
        return OptionalLong.of(mostBytes - left);
    }

    private static boolean isConstant(Object object, StaticObjects statics) {
        return statics.includesAny(object.getClass()) && statics.numberOf(object) >= 0;
    }
}
