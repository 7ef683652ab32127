package idem.verifier.runtime;

import java.util.Arrays;
import java.util.ConcurrentModificationException;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The nodes of a {@link StableMap}: linked in the order of iteration, and indexed by {@link Buckets}. */
@SuppressWarnings({"NullAway", "serial"}) // A key may be null, whatever its type. Nothing is serialized.
abstract class LinkedTable<K, V> extends LinkedHashMap<K, V> {
    private final boolean inAccessOrder;
    private int firstLength;
    private @Nullable Node<K, V> @Nullable [] buckets;

    /** How many keys, such as arrays, are equal only to themselves and have no hash but their address. */
    private int opaqueKeys;

    /**
     * Finds those keys, which would otherwise all collide. They have no code to run and are in no bucket, so their
     * addresses can't show. Copies and snapshots leave this out, and it is made again when needed.
     */
    private transient @Nullable IdentityHashMap<Object, Node<K, V>> byAddress;

    @Nullable
    Node<K, V> eldest;

    @Nullable
    Node<K, V> youngest;

    int count;

    /** Counts the changes that invalidate an iterator. */
    int changes;

    /** The load factor is checked, and then ignored. */
    LinkedTable(int capacity, float loadFactor, boolean inAccessOrder) {
        super(capacity, loadFactor);
        this.inAccessOrder = inAccessOrder;
        firstLength = Integer.highestOneBit(Math.clamp(capacity - 1L, 1, Buckets.MAX_LENGTH - 1)) * 2;
    }

    final boolean isInAccessOrder() {
        return inAccessOrder;
    }

    final @Nullable Node<K, V> nodeOf(@Nullable Object key) {
        return count == 0 ? null : nodeOf(hash(key), key);
    }

    /** Takes a node out, without asking its key anything, and says whether there was one. */
    final boolean delete(@Nullable Node<K, V> node) {
        if (node == null) {
            return false;
        } else if (Hashes.isOpaque(node.hash, node.key)) {
            byAddress().remove(node.key);
            opaqueKeys--;
        } else {
            Buckets.remove(buckets, node);
        }
        unlink(node);
        count--;
        changes++;
        return true;
    }

    final void requireUnchanged(int seenChanges) {
        if (changes != seenChanges) {
            throw new ConcurrentModificationException();
        }
    }

    /** Folds the high bits in as the JDK does, which keeps consecutive numbers in neighbouring buckets. */
    static int hash(@Nullable Object key) {
        int hash = Hashes.of(key);
        return hash ^ (hash >>> 16);
    }

    final @Nullable Node<K, V> nodeOf(int hash, @Nullable Object key) {
        if (Hashes.isOpaque(hash, key)) {
            return opaqueKeys == 0 ? null : byAddress().get(key);
        }
        return buckets == null ? null : Buckets.find(buckets, hash, key);
    }

    final void insert(Node<K, V> node, boolean first) {
        if (Hashes.isOpaque(node.hash, node.key)) {
            byAddress().put(node.key, node);
            opaqueKeys++;
        } else {
            if (buckets == null) {
                buckets = Buckets.ofLength(firstLength);
            } else if (count >= Buckets.capacity(buckets.length) && buckets.length < Buckets.MAX_LENGTH) {
                buckets = Buckets.doubled(buckets);
            }
            Buckets.add(buckets, node);
        }
        link(node, first);
        count++;
        changes++;
    }

    final Node<K, V> touch(Node<K, V> node) {
        if (inAccessOrder) {
            move(node, false);
        }
        return node;
    }

    @SuppressWarnings("ReferenceEquality")
    final void move(Node<K, V> node, boolean first) {
        if (node != (first ? eldest : youngest)) {
            unlink(node);
            link(node, first);
            changes++;
        }
    }

    /** Says how many nodes to make room for when the first one comes. */
    final void expect(int size) {
        firstLength = Buckets.lengthFor(size);
    }

    final void deleteAll() {
        if (buckets != null && count > 0) {
            Arrays.fill(buckets, null);
        }
        forgetNodes();
    }

    /** Empties a shallow copy, and leaves alone what it shares with its original. */
    final void startAfresh() {
        buckets = null;
        forgetNodes();
    }

    private IdentityHashMap<Object, Node<K, V>> byAddress() {
        if (byAddress == null) {
            IdentityHashMap<Object, Node<K, V>> index = new IdentityHashMap<>(opaqueKeys);
            for (Node<K, V> node = eldest; node != null && index.size() < opaqueKeys; node = node.after) {
                if (Hashes.isOpaque(node.hash, node.key)) {
                    index.put(node.key, node);
                }
            }
            byAddress = index;
        }
        return byAddress;
    }

    private void link(Node<K, V> node, boolean first) {
        if (eldest == null || youngest == null) {
            eldest = node;
            youngest = node;
        } else if (first) {
            node.after = eldest;
            eldest.before = node;
            eldest = node;
        } else {
            node.before = youngest;
            youngest.after = node;
            youngest = node;
        }
    }

    private void unlink(Node<K, V> node) {
        if (node.before == null) {
            eldest = node.after;
        } else {
            node.before.after = node.after;
        }
        if (node.after == null) {
            youngest = node.before;
        } else {
            node.after.before = node.before;
        }
        node.before = null;
        node.after = null;
    }

    private void forgetNodes() {
        eldest = null;
        youngest = null;
        byAddress = null;
        opaqueKeys = 0;
        count = 0;
        changes++;
    }
}
