package idem.oasis.tables;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Numbers keys from 0, in the order in which they are first seen, so that arrays can stand in for maps. */
public final class Numbering<K> {
    private final Map<K, Integer> numbers = new HashMap<>();
    private final List<K> keys = new ArrayList<>();

    public int add(K key) {
        Integer number = numbers.putIfAbsent(key, keys.size());
        if (number != null) {
            return number;
        }
        keys.add(key);
        return keys.size() - 1;
    }

    /** {@return a key's number, or -1 if it has none} */
    public int find(K key) {
        return numbers.getOrDefault(key, -1);
    }

    public K key(int number) {
        return keys.get(number);
    }

    public int size() {
        return keys.size();
    }
}
