package idem.engine.snapshot;

import java.util.Arrays;

/**
 * Numbers the objects of one graph in the order met. Unlike an {@code IdentityHashMap}, it boxes nothing, doubles as
 * the queue of objects still to be written, and is cheap to clear between many tiny graphs.
 */
final class Identities {
    private static final int INITIAL_CAPACITY = 64;

    /** So many are simply looked through. Giving an object its first hash is a call into the JVM, and most graphs are tiny. */
    private static final int MOST_UNHASHED = 16;

    private Object[] objects = new Object[INITIAL_CAPACITY];
    private int count;

    /**
     * Open addressing, at most half full, and empty while the objects are few. The low bits of a slot hold an object's number plus one, and the rest the top
     * of its hash, which spares most probes a cache miss.
     */
    private int[] slots = new int[2 * INITIAL_CAPACITY];

    int count() {
        return count;
    }

    Object get(int number) {
        return objects[number];
    }

    /**
     * Returns the object's number, or gives it the next one and returns -1. It tries the two beside {@code near} first,
     * which finds a linked node's neighbours without a cache miss.
     */
    @SuppressWarnings("ReferenceEquality") // Identity is the point.
    int findOrAdd(Object object, int near) {
        if (count <= MOST_UNHASHED) {
            return findOrAddAmongFew(object);
        }
        if (near > 0 && objects[near - 1] == object) {
            return near - 1;
        }
        if (near + 1 < count && objects[near + 1] == object) {
            return near + 1;
        }
        if (count == objects.length) {
            grow();
        }
        int mask = slots.length - 1;
        int hash = hash(object);
        int slot = hash & mask;
        for (int held; (held = slots[slot]) != 0; slot = (slot + 1) & mask) {
            if (((held ^ hash) & ~mask) == 0 && objects[(held & mask) - 1] == object) {
                return (held & mask) - 1;
            }
        }
        objects[count++] = object;
        slots[slot] = (hash & ~mask) | count;
        return -1;
    }

    void clear() {
        if (objects.length > INITIAL_CAPACITY) {
            objects = new Object[INITIAL_CAPACITY];
            slots = new int[2 * INITIAL_CAPACITY];
        } else {
            Arrays.fill(objects, 0, count, null);
            Arrays.fill(slots, 0, count > MOST_UNHASHED ? slots.length : 0, 0);
        }
        count = 0;
    }

    @SuppressWarnings("ReferenceEquality")
    private int findOrAddAmongFew(Object object) {
        for (int number = 0; number < count; number++) {
            if (objects[number] == object) {
                return number;
            }
        }
        objects[count++] = object;
        if (count > MOST_UNHASHED) {
            fillSlots();
        }
        return -1;
    }

    private void grow() {
        objects = Arrays.copyOf(objects, 2 * count);
        slots = new int[4 * count];
        fillSlots();
    }

    private void fillSlots() {
        int mask = slots.length - 1;
        for (int number = 0; number < count; number++) {
            int hash = hash(objects[number]);
            int slot = hash & mask;
            while (slots[slot] != 0) {
                slot = (slot + 1) & mask;
            }
            slots[slot] = (hash & ~mask) | (number + 1);
        }
    }

    private static int hash(Object object) {
        return (int) ((System.identityHashCode(object) * 0x9E3779B97F4A7C15L) >>> 32);
    }
}
