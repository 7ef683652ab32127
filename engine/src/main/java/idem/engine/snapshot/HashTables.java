package idem.engine.snapshot;

import idem.verifier.heap.RawFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Moves the keys of restored hash tables to the buckets where this JVM will look for them. Sizes, modification counts,
 * linked order and live iterators over that order stay as they were, and a table whose hashes hold is not touched.
 */
final class HashTables {
    private static final Class<?> SET_N = JdkInternals.type("java.util.ImmutableCollections$SetN");
    private static final Class<?> MAP_N = JdkInternals.type("java.util.ImmutableCollections$MapN");
    private static final Class<?> NODE = JdkInternals.type("java.util.HashMap$Node");
    private static final Class<?> LINKED_NODE = JdkInternals.type("java.util.LinkedHashMap$Entry");
    private static final Class<?> TREE_NODE = JdkInternals.type("java.util.HashMap$TreeNode");
    private static final long BUCKETS = JdkInternals.offset(HashMap.class, "table");
    private static final long HASH = JdkInternals.offset(NODE, "hash");
    private static final long NEXT = JdkInternals.offset(NODE, "next");
    private static final long HEAD = JdkInternals.offset(LinkedHashMap.class, "head");
    private static final long AFTER = JdkInternals.offset(LINKED_NODE, "after");

    /** The plain node that takes each tree node's place, since a bucket that starts with one is taken for a tree. */
    private final IdentityHashMap<Object, Object> flattened = new IdentityHashMap<>();

    private HashTables() {}

    static boolean includes(Class<?> type) {
        return HashMap.class.isAssignableFrom(type) || type == SET_N || type == MAP_N;
    }

    static @Nullable Object first(Object linkedMap) {
        return RawFields.getReference(linkedMap, HEAD);
    }

    static @Nullable Object after(Object linkedNode) {
        return RawFields.getReference(linkedNode, AFTER);
    }

    /** Repairs the {@code tables} among a graph's {@code objects}, and returns its root. */
    static @Nullable Object repair(
            List<Object> tables, List<Object> objects, List<@Nullable Shape> shapes, @Nullable Object root) {
        HashTables repairs = new HashTables();
        for (Object table : tables) {
            if (table instanceof HashMap) {
                repairs.rebucket(table);
            } else {
                reprobe(table);
            }
        }
        if (repairs.flattened.isEmpty()) {
            return root;
        }
        for (int i = 0; i < objects.size(); i++) {
            Shape shape = shapes.get(i);
            if (shape != null) {
                repairs.redirect(objects.get(i), shape);
            }
        }
        for (Object node : repairs.flattened.values()) {
            repairs.redirect(node, Shape.of(LINKED_NODE));
        }
        return repairs.flattened.getOrDefault(root, root);
    }

    private void rebucket(Object map) {
        @Nullable Object[] buckets = (Object[]) RawFields.getReference(map, BUCKETS);
        if (buckets == null || !rehash(buckets)) {
            return;
        }
        List<Object> nodes = new ArrayList<>();
        for (Object first : buckets) {
            for (Object node = first; node != null; node = RawFields.getReference(node, NEXT)) {
                nodes.add(node.getClass() == TREE_NODE ? flatten(node) : node);
            }
        }
        Arrays.fill(buckets, null);
        for (Object node : nodes.reversed()) {
            int bucket = RawFields.getInt(node, HASH) & (buckets.length - 1);
            RawFields.putReference(node, NEXT, buckets[bucket]);
            buckets[bucket] = node;
        }
    }

    /** Stores this JVM's hash in each node, and says whether any changed. */
    private static boolean rehash(@Nullable Object[] buckets) {
        boolean changed = false;
        for (Object first : buckets) {
            for (Object node = first; node != null; node = RawFields.getReference(node, NEXT)) {
                int stored = RawFields.getInt(node, HASH);
                int current = currentHash(((Map.Entry<?, ?>) node).getKey(), stored);
                RawFields.putInt(node, HASH, current);
                changed |= current != stored;
            }
        }
        return changed;
    }

    private static int currentHash(@Nullable Object key, int stored) {
        try {
            if (!KeyHashes.dependsOnJvm(key)) {
                return stored;
            }
            int hash = Objects.hashCode(key);
            return hash ^ (hash >>> 16);
        } catch (RuntimeException _) {
            // The key has been broken since it was put in (a stale sublist, say), so no lookup can find it anyway.
            return stored;
        }
    }

    private Object flatten(Object treeNode) {
        Object node = RawFields.allocate(LINKED_NODE);
        RawFields.putInt(node, HASH, RawFields.getInt(treeNode, HASH));
        for (long offset : Shape.of(LINKED_NODE).referenceOffsets) {
            RawFields.putReference(node, offset, RawFields.getReference(treeNode, offset));
        }
        flattened.put(treeNode, node);
        return node;
    }

    private void redirect(Object holder, Shape shape) {
        if (holder instanceof Object[] elements) {
            for (int i = 0; i < elements.length; i++) {
                elements[i] = flattened.getOrDefault(elements[i], elements[i]);
            }
        } else {
            for (long offset : shape.referenceOffsets) {
                Object target = RawFields.getReference(holder, offset);
                RawFields.putReference(holder, offset, flattened.getOrDefault(target, target));
            }
        }
    }

    /** Lays out a {@code Set.of} or {@code Map.of} anew. They probe linearly, and a map's values follow its keys. */
    private static void reprobe(Object table) {
        boolean isSet = table.getClass() == SET_N;
        int stride = isSet ? 1 : 2;
        long offset = JdkInternals.offset(table.getClass(), isSet ? "elements" : "table");
        @Nullable Object[] old = (Object[]) Objects.requireNonNull(RawFields.getReference(table, offset));
        boolean moves = false;
        for (int i = 0; i < old.length && !moves; i += stride) {
            moves = KeyHashes.dependsOnJvm(old[i]);
        }
        if (!moves) {
            return;
        }
        Object[] slots = new Object[old.length];
        for (int i = 0; i < old.length; i += stride) {
            Object key = old[i];
            if (key != null) {
                int slot = Math.floorMod(key.hashCode(), slots.length / stride) * stride;
                while (slots[slot] != null) {
                    slot = (slot + stride) % slots.length;
                }
                System.arraycopy(old, i, slots, slot, stride);
            }
        }
        System.arraycopy(slots, 0, old, 0, slots.length);
    }
}
