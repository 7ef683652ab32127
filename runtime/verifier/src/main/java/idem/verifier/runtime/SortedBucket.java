package idem.verifier.runtime;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of a long chain, so that colliding keys are found by bisection. Its nodes are sorted by hash, then by
 * {@code compareTo} as long as all the keys are of one class that compares to itself, and then by age. The JDK's trees
 * break that last tie by address.
 */
final class SortedBucket<K, V> extends Node<K, V> {
    /** Longer than any chain that the JDK keeps, so {@code compareTo} is not consulted sooner than in plain Java. */
    static final int LONGEST_CHAIN = 11;

    private static final ClassValue<Boolean> COMPARES_TO_ITSELF = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            for (Type implemented : type.getGenericInterfaces()) {
                if (implemented instanceof ParameterizedType generic && generic.getRawType() == Comparable.class) {
                    return generic.getActualTypeArguments()[0] == type;
                }
            }
            return false;
        }
    };

    private final List<Node<K, V>> nodes;

    /** The class of every key, or null if they are sorted by hash alone. */
    private @Nullable Class<?> comparable;

    private SortedBucket(List<Node<K, V>> nodes, @Nullable Class<?> comparable) {
        super(0, null, null);
        this.nodes = nodes;
        this.comparable = comparable;
    }

    /** Sorts a chain and one more node. If a key throws, the chain is left as it was. */
    static <K, V> SortedBucket<K, V> of(Node<K, V> chain, Node<K, V> added) {
        boolean compares = added.key instanceof Comparable && COMPARES_TO_ITSELF.get(added.key.getClass());
        SortedBucket<K, V> bucket = new SortedBucket<>(new ArrayList<>(), compares ? added.key.getClass() : null);
        for (Node<K, V> node = chain; node != null; node = node.next) {
            bucket.add(node);
        }
        bucket.add(added);
        bucket.nodes.forEach(node -> node.next = null);
        return bucket;
    }

    @Nullable
    Node<K, V> find(int soughtHash, @Nullable Object sought) {
        for (int i = bisect(soughtHash, sought, 0); i < nodes.size(); i++) {
            Node<K, V> node = nodes.get(i);
            if (node.hash == soughtHash && node.holds(sought)) {
                return node;
            } else if (compare(soughtHash, sought, node) != 0) {
                break;
            }
        }
        return null;
    }

    void add(Node<K, V> node) {
        if (!isComparable(node.key)) {
            comparable = null;
        }
        nodes.add(bisect(node.hash, node.key, -1), node);
    }

    /** Finds the node by identity, since its key may have changed. */
    @SuppressWarnings("ReferenceEquality")
    void remove(Node<K, V> node) {
        for (int i = bisect(node.hash, null, 0); i < nodes.size(); i++) {
            if (nodes.get(i) == node) {
                nodes.remove(i);
                return;
            }
        }
    }

    /** {@return a bucket of the nodes that belong at {@code index} of an array of {@code length} buckets} */
    @Nullable
    Node<K, V> partAt(int index, int length) {
        List<Node<K, V>> part = new ArrayList<>();
        for (Node<K, V> node : nodes) {
            if ((node.hash & (length - 1)) == index) {
                part.add(node);
            }
        }
        if (part.size() > LONGEST_CHAIN) {
            return new SortedBucket<>(part, comparable);
        }
        Node<K, V> chain = null;
        for (Node<K, V> node : part.reversed()) {
            node.next = chain;
            chain = node;
        }
        return chain;
    }

    /** {@return the first place at which {@link #compare} gives at most {@code limit}} */
    private int bisect(int soughtHash, @Nullable Object sought, int limit) {
        int low = 0;
        int high = nodes.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (compare(soughtHash, sought, nodes.get(middle)) > limit) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    @SuppressWarnings({"unchecked", "NullAway"}) // The key is of the one class that all the others are.
    private int compare(int soughtHash, @Nullable Object sought, Node<K, V> node) {
        if (soughtHash != node.hash) {
            return Integer.compare(soughtHash, node.hash);
        }
        return isComparable(sought) ? ((Comparable<Object>) sought).compareTo(node.key) : 0;
    }

    private boolean isComparable(@Nullable Object candidate) {
        return candidate != null && candidate.getClass() == comparable;
    }
}
