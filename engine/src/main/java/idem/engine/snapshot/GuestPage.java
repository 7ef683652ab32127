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
