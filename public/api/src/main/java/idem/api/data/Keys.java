package idem.api.data;

import idem.api.spi.Columns;
import idem.api.spi.Parts;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How keys are hashed and ordered. */
final class Keys {
    static final int HASH_BITS = 31;

    private Keys() {}

    /** Places each row by its key's hash, which Idem makes the same on every machine. */
    static Rows hashed(Object[] keys, Object[] values) {
        int[] places = new int[keys.length];
        List<Class<?>> tried = new ArrayList<>();
        List<Class<?>> triedWithAnArray = new ArrayList<>();
        for (int row = 0; row < keys.length; row++) {
            Object key = keys[row];
            if (key != null && !isPlain(key)) {
                requireEqualToItsCopy(key, Parts.includeAnArray(key) ? triedWithAnArray : tried);
            }
            places[row] = placeOf(key);
        }
        return Rows.keyed(places, keys, values);
    }

    private static void requireEqualToItsCopy(Object key, List<Class<?>> tried) {
        if (!tried.contains(key.getClass())) {
            tried.add(key.getClass());
            if (!key.equals(Columns.copy(key))) {
                throw new IllegalArgumentException(
                        "a key of the class " + key.getClass().getSimpleName()
                                + " does not equal its own copy, as an array or a record with one does not; use a List");
            }
        }
    }

    static int placeOf(@Nullable Object key) {
        return mix(Objects.hashCode(key)) >>> (Integer.SIZE - HASH_BITS);
    }

    private static boolean isPlain(Object key) {
        return key instanceof Long || key instanceof Integer || key instanceof String;
    }

    /** Puts null first, and compares the lists that stand for several keys element by element. */
    @SuppressWarnings("unchecked") // Dataset.sortBy takes only comparable keys.
    static int compare(@Nullable Object first, @Nullable Object second) {
        if (first == null || second == null) {
            return Boolean.compare(first != null, second != null);
        } else if (first instanceof Comparable) {
            return ((Comparable<Object>) first).compareTo(second);
        }
        List<?> firsts = (List<?>) first;
        List<?> seconds = (List<?>) second;
        int order = 0;
        for (int at = 0; order == 0 && at < firsts.size(); at++) {
            order = compare(firsts.get(at), seconds.get(at));
        }
        return order;
    }

    /** MurmurHash3's finalizer, since buckets go by the top bits. */
    private static int mix(int hash) {
        int mixed = (hash ^ (hash >>> 16)) * 0x85ebca6b;
        mixed = (mixed ^ (mixed >>> 13)) * 0xc2b2ae35;
        return mixed ^ (mixed >>> 16);
    }
}
