package idem.api.data;

import java.util.Arrays;

/** Numbers entries from 0 as they are added, and finds those that have a place, which is a key's hash. It makes no object for an entry. */
final class PlaceIndex {
    static final int NONE = -1;

    /** For each slot, one more than its latest entry. */
    private int[] heads;

    /** For each entry, its place, and the entry before it in its slot. */
    private int[] links;

    private int size;

    PlaceIndex(int expected) {
        heads = new int[Integer.highestOneBit(Math.clamp(2L * expected - 1, 1, 1 << 29))];
        links = new int[2 * heads.length];
    }

    int size() {
        return size;
    }

    /** Returns the latest entry with the place, or {@link #NONE}. */
    int find(int place) {
        return findFrom(heads[place & (heads.length - 1)] - 1, place);
    }

    /** Returns the entry before this one that has the same place, or {@link #NONE}. */
    int findBefore(int entry) {
        return findFrom(links[2 * entry + 1], links[2 * entry]);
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

    private int findFrom(int first, int place) {
        int entry = first;
        while (entry != NONE && links[2 * entry] != place) {
            entry = links[2 * entry + 1];
        }
        return entry;
    }

    /** The places of a bucket share their top bits, so the slot is in the low ones. */
    private void link(int entry) {
        int slot = links[2 * entry] & (heads.length - 1);
        links[2 * entry + 1] = heads[slot] - 1;
        heads[slot] = entry + 1;
    }
}
