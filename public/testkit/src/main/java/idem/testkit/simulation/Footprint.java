package idem.testkit.simulation;

import idem.engine.plan.LoadedProgram;
import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import java.lang.ref.Reference;
import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds up what a simulated node's host keeps alive. Unlike a look at the heap, this is the same in every run. */
final class Footprint {
    private static final int HEADER_BYTES = 12;
    private static final int REFERENCE_BYTES = 4;

    /** These belong to the thread, and so were left by earlier tests too. */
    private static final String SPARE_BUFFERS = "idem.engine.blocks.BlockPool";

    private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Deque<Object> unvisited = new ArrayDeque<>();

    private Footprint() {}

    static long bytesOnFullestNode(Cluster cluster) {
        return cluster.running().stream().mapToLong(Footprint::bytesOn).max().orElseThrow();
    }

    static long bytesOn(Node node) {
        return new Footprint().bytesFrom(node.host);
    }

    private long bytesFrom(Object root) {
        long bytes = 0;
        for (reach(root); !unvisited.isEmpty(); ) {
            bytes += HEADER_BYTES + visit(unvisited.pop());
        }
        return bytes;
    }

    private long visit(Object object) {
        if (object instanceof Object[] elements) {
            for (Object element : elements) {
                reach(element);
            }
            return (long) REFERENCE_BYTES * elements.length;
        }
        if (object.getClass().isArray()) {
            return (long) elementBytes(object) * Array.getLength(object);
        }
        Layout layout = Layout.of(object.getClass());
        long bytes = (long) REFERENCE_BYTES * layout.references().length;
        for (Layout.Slot slot : layout.primitives()) {
            bytes += slot.widthBytes();
        }
        for (Layout.Slot slot : layout.references()) {
            reach(RawFields.getReference(object, slot.offset()));
        }
        return bytes;
    }

    private void reach(@Nullable Object object) {
        if (object != null && !isOutsideTheHost(object) && seen.add(object)) {
            unvisited.push(object);
        }
    }

    /** A test's program is in this package too, but has a loader of its own. */
    private static boolean isOutsideTheHost(Object object) {
        Class<?> type = object.getClass();
        return object instanceof Class<?>
                || object instanceof ClassLoader
                || object instanceof Thread
                || object instanceof Reference<?>
                || object instanceof LoadedProgram
                || type.getName().equals(SPARE_BUFFERS)
                || type.getPackageName().startsWith("java.lang.invoke")
                || (Objects.equals(type.getClassLoader(), Node.class.getClassLoader())
                        && type.getPackageName().equals(Node.class.getPackageName()));
    }

    private static int elementBytes(Object array) {
        return switch (array) {
            case long[] _, double[] _ -> 8;
            case int[] _, float[] _ -> 4;
            case short[] _, char[] _ -> 2;
            default -> 1;
        };
    }
}
