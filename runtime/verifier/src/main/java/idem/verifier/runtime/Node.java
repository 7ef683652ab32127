package idem.verifier.runtime;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One entry of a {@link StableMap}. It stays the same object for as long as its key is in the map. */
@SuppressWarnings("NullAway") // A key or a value may be null, whatever its type.
sealed class Node<K, V> implements Map.Entry<K, V> permits SortedBucket {
    /** What the key hashed to when it was put in. It is never asked again. */
    final int hash;

    final K key;
    V value;

    /** The next node of the same bucket. */
    @Nullable
    Node<K, V> next;

    /** The neighbours in the order of iteration. */
    @Nullable
    Node<K, V> before;

    @Nullable
    Node<K, V> after;

    Node(int hash, @Nullable K key, @Nullable V value) {
        this.hash = hash;
        this.key = key;
        this.value = value;
    }

    @SuppressWarnings("ReferenceEquality")
    final boolean holds(@Nullable Object sought) {
        return sought == key || (sought != null && sought.equals(key));
    }

    @Override
    public final K getKey() {
        return key;
    }

    @Override
    public final V getValue() {
        return value;
    }

    @Override
    public final V setValue(V replacement) {
        V old = value;
        value = replacement;
        return old;
    }

    @Override
    public final boolean equals(Object other) {
        return other == this
                || (other instanceof Map.Entry<?, ?> entry
                        && Objects.equals(key, entry.getKey())
                        && Objects.equals(value, entry.getValue()));
    }

    @Override
    public final int hashCode() {
        return Hashes.byContent(this);
    }

    @Override
    public final String toString() {
        return Texts.byContent(this);
    }
}
