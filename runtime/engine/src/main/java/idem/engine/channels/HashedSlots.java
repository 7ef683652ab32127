package idem.engine.channels;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hash table of things that hold their own keys, for a subclass to search. A shard may have millions of those. A general map would
 * take 80 bytes more for each, and miss the cache three more times.
 */
public abstract class HashedSlots<T> {
    /** Open addressing, at most half full. */
    private @Nullable Object[] slots = new Object[16];

    /** The hash of each slot's key, so that a probe touches nothing but what it finds. */
    private int[] hashes = new int[slots.length];

    private int size;

    protected HashedSlots() {}

    public final int size() {
        return size;
    }

    /** Lists all that it has, in no useful order. */
    public final List<T> list() {
        List<T> all = new ArrayList<>(size);
        for (int slot = 0; slot < slots.length; slot++) {
            if (slots[slot] != null) {
                all.add(requireNonNull(at(slot)));
            }
        }
        return all;
    }

    @SuppressWarnings("unchecked") // Only add fills a slot.
    protected final @Nullable T at(int slot) {
        return (T) slots[slot];
    }

    protected final boolean isFree(int slot) {
        return slots[slot] == null;
    }

    /** Returns the first slot from that one on which has the hash, or is free. */
    protected final int nextWith(int hash, int from) {
        int slot = from;
        while (!isFree(slot) && hashes[slot] != hash) {
            slot = after(slot);
        }
        return slot;
    }

    protected final int hashAt(int slot) {
        return hashes[slot];
    }

    /** Returns the slot at which the search for a hash begins. */
    protected final int firstSlotOf(int hash) {
        return hash & (slots.length - 1);
    }

    protected final int after(int slot) {
        return (slot + 1) & (slots.length - 1);
    }

    /** Adds a thing whose key is new. */
    protected final void add(T thing, int hash) {
        if (2 * ++size > slots.length) {
            @Nullable Object[] oldSlots = slots;
            int[] oldHashes = hashes;
            slots = new Object[2 * slots.length];
            hashes = new int[slots.length];
            for (int slot = 0; slot < oldSlots.length; slot++) {
                if (oldSlots[slot] != null) {
                    place(oldSlots[slot], oldHashes[slot]);
                }
            }
        }
        place(thing, hash);
    }

    /** Empties a slot, and says whether it held anything. */
    protected final boolean clear(int emptied) {
        if (slots[emptied] == null) {
            return false;
        }
        size--;
        slots[emptied] = null;
        // Those that had been pushed past it are placed again.
        for (int slot = after(emptied); slots[slot] != null; slot = after(slot)) {
            Object next = slots[slot];
            slots[slot] = null;
            place(next, hashes[slot]);
        }
        return true;
    }

    private void place(@Nullable Object thing, int hash) {
        int slot = firstSlotOf(hash);
        while (slots[slot] != null) {
            slot = after(slot);
        }
        slots[slot] = thing;
        hashes[slot] = hash;
    }
}
