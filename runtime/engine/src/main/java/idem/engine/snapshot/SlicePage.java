package idem.engine.snapshot;

import java.util.Objects;

/** A later part of one long array of references. The array is in its only slot, but has its number from another page. */
final class SlicePage extends ArrayPage {
    final int arrayNumber;

    SlicePage(ObjectTable table, int index, Shape shape, int from, int arrayNumber) {
        super(table, index, shape, from);
        this.arrayNumber = arrayNumber;
    }

    @Override
    boolean hasRoom() {
        return false;
    }

    @Override
    void writeHead(Object array, ValueWriter out) {}

    @Override
    void restore(int slot, ValueReader in) {}

    @Override
    void readCells() {
        put(0, Objects.requireNonNull(table.get(arrayNumber)));
        super.readCells();
    }
}
