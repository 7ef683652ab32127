package idem.verifier.heap;

import idem.verifier.runtime.Hashes;
import idem.verifier.runtime.StableMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Repairs copies of the tables that the JDK keeps inside its own objects, such as a formatter's, whose keys may hash by
 * address. No program can see such a table or put a key in it: its own are {@link StableMap}s, which need no repair.
 */
public final class HashTables {
    private static final Class<?> SET_N = nested("ImmutableCollections$SetN");
    private static final Class<?> MAP_N = nested("ImmutableCollections$MapN");
    private static final Class<?> NODE = nested("HashMap$Node");
    private static final Class<?> LINKED_NODE = nested("LinkedHashMap$Entry");
    private static final Class<?> TREE_NODE = nested("HashMap$TreeNode");
    private static final long BUCKETS = Layout.of(HashMap.class).offsetOf("table");
    private static final long HASH = Layout.of(NODE).offsetOf("hash");
    private static final long NEXT = Layout.of(NODE).offsetOf("next");

    /** The plain node that takes each tree node's place, since a bucket that starts with one is taken for a tree. */
    private final IdentityHashMap<Object, Object> flattened = new IdentityHashMap<>();

    private HashTables() {}

    public static boolean includes(Class<?> type) {
        return type == HashMap.class || type == LinkedHashMap.class || type == SET_N || type == MAP_N;
    }

    /** Repairs the {@code tables} among the {@code objects} of a finished copy, and returns the copy's root. */
    public static Object repair(List<Object> tables, Collection<Object> objects, Object root) {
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
        objects.forEach(repairs::redirect);
        repairs.flattened.values().forEach(repairs::redirect);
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
        if (!Hashes.isAnAddress(key)) {
            return stored;
        }
        int hash = System.identityHashCode(key);
        return hash ^ (hash >>> 16);
    }

    private Object flatten(Object treeNode) {
        Object node = RawFields.allocate(LINKED_NODE);
        RawFields.putInt(node, HASH, RawFields.getInt(treeNode, HASH));
        for (Layout.Slot slot : Layout.of(LINKED_NODE).references()) {
            RawFields.putReference(node, slot.offset(), RawFields.getReference(treeNode, slot.offset()));
        }
        flattened.put(treeNode, node);
        return node;
    }

    private void redirect(Object holder) {
        if (holder instanceof Object[] elements) {
            for (int i = 0; i < elements.length; i++) {
                if (flattened.containsKey(elements[i])) {
                    elements[i] = flattened.get(elements[i]);
                }
            }
        } else if (!holder.getClass().isArray() && Nature.of(holder.getClass()) == Nature.PLAIN) {
            for (Layout.Slot slot : Layout.of(holder.getClass()).references()) {
                Object plain = flattened.get(RawFields.getReference(holder, slot.offset()));
                if (plain != null) {
                    RawFields.putReference(holder, slot.offset(), plain);
                }
            }
        }
    }

    private static Class<?> nested(String name) {
        return Objects.requireNonNull(Class.forName(Map.class.getModule(), "java.util." + name), name);
    }

    /** Lays out a {@code Set.of} or {@code Map.of} anew. They probe linearly, and a map's values follow its keys. */
    private static void reprobe(Object table) {
        boolean isSet = table.getClass() == SET_N;
        int stride = isSet ? 1 : 2;
        long offset = Layout.of(table.getClass()).offsetOf(isSet ? "elements" : "table");
        @Nullable Object[] old = (Object[]) Objects.requireNonNull(RawFields.getReference(table, offset));
        boolean moves = false;
        for (int i = 0; i < old.length && !moves; i += stride) {
            moves = Hashes.isAnAddress(old[i]);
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
