package idem.verifier.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Operations on the array by which a {@link StableMap} finds its nodes. Its length is a power of two, and each place
 * holds a chain, eldest first, or a {@link SortedBucket}. Only {@link #find} and {@link #add} call a key's methods.
 */
final class Buckets {
    static final int MAX_LENGTH = 1 << 30;

    private Buckets() {}

    /** {@return the length at which {@code size} nodes are not too many} */
    static int lengthFor(int size) {
        return size > capacity(MAX_LENGTH) ? MAX_LENGTH : Integer.highestOneBit(Math.max(size + size / 3, 2)) * 2;
    }

    /** {@return how many nodes may share {@code length} buckets} */
    static int capacity(int length) {
        return length - (length >> 2);
    }

    static <K, V> @Nullable Node<K, V> find(@Nullable Node<K, V>[] buckets, int hash, @Nullable Object key) {
        Node<K, V> node = buckets[hash & (buckets.length - 1)];
        if (node instanceof SortedBucket<K, V> sorted) {
            return sorted.find(hash, key);
        }
        while (node != null && !(node.hash == hash && node.holds(key))) {
            node = node.next;
        }
        return node;
    }

    static <K, V> void add(@Nullable Node<K, V>[] buckets, Node<K, V> node) {
        int index = node.hash & (buckets.length - 1);
        Node<K, V> first = buckets[index];
        if (first == null) {
            buckets[index] = node;
        } else if (first instanceof SortedBucket<K, V> sorted) {
            sorted.add(node);
        } else {
            Node<K, V> last = first;
            int length = 1;
            for (; last.next != null; length++) {
                last = last.next;
            }
            if (length < SortedBucket.LONGEST_CHAIN) {
                last.next = node;
            } else {
                buckets[index] = SortedBucket.of(first, node);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality")
    static <K, V> void remove(@Nullable Node<K, V>[] buckets, Node<K, V> node) {
        int index = node.hash & (buckets.length - 1);
        Node<K, V> first = buckets[index];
        if (first == node) {
            buckets[index] = node.next;
        } else if (first instanceof SortedBucket<K, V> sorted) {
            sorted.remove(node);
        } else {
            for (Node<K, V> earlier = first; earlier != null; earlier = earlier.next) {
                if (earlier.next == node) {
                    earlier.next = node.next;
                    break;
                }
            }
        }
        node.next = null;
    }

    /** {@return twice as many buckets, in which the nodes that stay together keep their order} */
    static <K, V> @Nullable Node<K, V>[] doubled(@Nullable Node<K, V>[] old) {
        @Nullable Node<K, V>[] buckets = ofLength(2 * old.length);
        for (int low = 0; low < old.length; low++) {
            Node<K, V> first = old[low];
            if (first instanceof SortedBucket<K, V> sorted) {
                buckets[low] = sorted.partAt(low, buckets.length);
                buckets[low + old.length] = sorted.partAt(low + old.length, buckets.length);
            } else if (first != null) {
                split(first, buckets);
            }
        }
        return buckets;
    }

    @SuppressWarnings("unchecked")
    static <K, V> @Nullable Node<K, V>[] ofLength(int length) {
        return (Node<K, V>[]) new Node<?, ?>[length];
    }

    private static <K, V> void split(Node<K, V> chain, @Nullable Node<K, V>[] buckets) {
        for (Node<K, V> node = chain; node != null; ) {
            Node<K, V> following = node.next;
            if (following != null) {
                node.next = null;
            }
            add(buckets, node);
            node = following;
        }
    }
}
