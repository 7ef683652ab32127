package idem.engine.snapshot;

/**
 * A page of the objects that every image writes in its stream, as a graph of their own: externals, static and shared objects, large
 * arrays of primitives, and what goes by name, such as enums. None of them leads to any other. It has no blocks.
 */
final class GuestPage extends Page {
    GuestPage(ObjectTable table, int index) {
        super(table, index, Shape.of(Object.class));
    }

    /** Takes the objects that an image held. Some may have become one, which then has several numbers. */
    void fill(Object[] guests) {
        for (int slot = 0; slot < guests.length; slot++) {
            if (guests[slot] != null) {
                if (table.numberOf(guests[slot]) == ObjectTable.NONE) {
                    table.register(guests[slot], numberOf(slot));
                }
                put(slot, guests[slot]);
            }
        }
    }

    /** Adds up what the guests keep alive. A future's value may have come since the last image. */
    long heldBytes(Externals externals) {
        long bytes = 0;
        for (Object guest : objects) {
            if (guest != null) {
                boolean primitives = guest.getClass().isArray() && !(guest instanceof Object[]);
                bytes += primitives ? ArrayBytes.size(guest) : externals.heldBytes(guest);
            }
        }
        return bytes;
    }

    @Override
    int cellsOf(Object guest) {
        return 1;
    }

    @Override
    void record() {
        forgetBirths();
    }

    @Override
    Object readHead(ValueReader in) {
        throw ImageException.misread("a page of guests has a block");
    }
}
