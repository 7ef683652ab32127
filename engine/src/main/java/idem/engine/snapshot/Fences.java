package idem.engine.snapshot;

import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An iterator over a range of a {@link TreeMap} stops when it meets the very object that it keeps as its fence. An image
 * holds boxes and strings by value, so it also names the entry whose key the fence is, and a reader joins the two again.
 */
final class Fences {
    private static final Class<?> ITERATOR = JdkInternals.type("java.util.TreeMap$NavigableSubMap$SubMapIterator");
    private static final Class<?> ENTRY = JdkInternals.type("java.util.TreeMap$Entry");
    private static final long FENCE = Layout.of(ITERATOR).offsetOf("fenceKey");
    private static final long NEXT = Layout.of(ITERATOR).offsetOf("next");
    private static final long KEY = Layout.of(ENTRY).offsetOf("key");
    private static final MethodHandle SUCCESSOR = step("successor");
    private static final MethodHandle PREDECESSOR = step("predecessor");

    private Fences() {}

    static boolean hasOne(Class<?> type) {
        return ITERATOR.isAssignableFrom(type);
    }

    /** Returns the entry at which the iterator will stop, or null if it has none, or its fence keeps its identity anyway. */
    @SuppressWarnings("ReferenceEquality") // As the iterator compares.
    static @Nullable Object entryOf(Object iterator) {
        Object fence = RawFields.getReference(iterator, FENCE);
        if (fence == null || Kind.of(fence.getClass()).isCopied()) {
            return null;
        }
        MethodHandle step = iterator.getClass().getSimpleName().startsWith("Descending") ? PREDECESSOR : SUCCESSOR;
        Object entry = RawFields.getReference(iterator, NEXT);
        try {
            while (entry != null && RawFields.getReference(entry, KEY) != fence) {
                entry = (Object) step.invokeExact(entry);
            }
        } catch (Throwable e) {
            throw JdkInternals.failed("the next entry of a tree", e);
        }
        return entry;
    }

    /** Must wait until both have been filled in. */
    static void join(Object iterator, Object entry) {
        RawFields.putReference(iterator, FENCE, RawFields.getReference(entry, KEY));
    }

    private static MethodHandle step(String name) {
        try {
            return JdkInternals.lookupIn(TreeMap.class)
                    .findStatic(TreeMap.class, name, MethodType.methodType(ENTRY, ENTRY))
                    .asType(MethodType.genericMethodType(1));
        } catch (ReflectiveOperationException e) {
            throw JdkInternals.failed("TreeMap." + name, e);
        }
    }
}
