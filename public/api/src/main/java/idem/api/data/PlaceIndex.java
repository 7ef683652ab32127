package idem.api.data;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Numbers entries from 0 as they are added, and finds them by their places, which are their keys' hashes. It makes no object for
 * the first key of a place. Later ones are <i>displaced</i> into a map, which stays fast if thousands of comparable keys share a hash.
 */
final class PlaceIndex {
    static final int NONE = -1;

    /** For each slot, one more than its latest entry. */
    private int[] heads;

    /** For each entry, its place, and the entry before it in its slot. */
    private int[] links;

    private final Map<Object, Integer> displaced = new HashMap<>();

    private int size;

    PlaceIndex(int expected) {
        heads = new int[Integer.highestOneBit(Math.clamp(2L * expected - 1, 1, 1 << 29))];
        links = new int[2 * heads.length];
    }

    int size() {
        return size;
    }

    /** Returns the entry of the place's first key, or {@link #NONE}. */
    int find(int place) {
        int entry = heads[place & (heads.length - 1)] - 1;
        while (entry != NONE && links[2 * entry] != place) {
            entry = links[2 * entry + 1];
        }
        return entry;
    }

    /** Returns the entry of a key whose place another has taken. A new one gets a negative place, which no hash finds. */
    int findOrAddDisplaced(Object key) {
        Integer entry = displaced.putIfAbsent(key, size);
        return entry != null ? entry : add(~size);
    }

    int add(int place) {
        if (size == heads.length) {
            heads = new int[2 * size];
            links = Arrays.copyOf(links, 4 * size);
            for (int entry = 0; entry < size; entry++) {
                link(entry);
            }
        }
        links[2 * size] = place;
        link(size);
        return size++;
    }

    /** The places of a bucket share their top bits, so the slot is in the low ones. */
    private void link(int entry) {
        int slot = links[2 * entry] & (heads.length - 1);
        links[2 * entry + 1] = heads[slot] - 1;
        heads[slot] = entry + 1;
    }
}
