package idem.engine.snapshot;

import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A page of arrays of references. It has only the first {@link #SLICE} elements of each, and a {@link SlicePage} has each
 * further slice.
 *
 * <pre>
 * head  = length
 * cells = the elements of each new array | the changes, each a slot followed by an index in 16 bits | their values
 * </pre>
 */
sealed class ArrayPage extends Page permits SlicePage {
    private static final int SLICE_BITS = 16;
    static final int SLICE = 1 << SLICE_BITS;

    /** The index of the first element that it has of each array. */
    final int from;

    private final IntList changed = new IntList();
    private @Nullable Object[][] twins = {};

    ArrayPage(ObjectTable table, int index, Shape shape, int from) {
        super(table, index, shape);
        this.from = from;
    }

    @Override
    final int cellsOf(Object array) {
        return Math.min(SLICE, ((Object[]) array).length - from);
    }

    @Override
    final void resize(int slots) {
        twins = Arrays.copyOf(twins, slots);
    }

    @Override
    final long compareWithTwins(Frontier.Feed found) {
        for (int slot = 0; slot < objects.length; slot++) {
            if (objects[slot] instanceof Object[] array) {
                compare(slot, array, twinOf(slot), found);
            }
        }
        return changed.size();
    }

    @Override
    final void makeTwins(int slot, Frontier.Feed found) {
        Object[] array = (Object[]) get(slot);
        twins[slot] = Arrays.copyOfRange(array, from, from + cellsOf(array), Object[].class);
        forEachReferent(slot, found);
    }

    @Override
    @SuppressWarnings("NullAway") // A free slot has no twin.
    final void dropTwins(int slot) {
        twins[slot] = null;
    }

    @Override
    final void forgetChanges() {
        changed.release();
    }

    @Override
    final void forEachReferent(int slot, Consumer<@Nullable Object> visitor) {
        for (Object referent : twinOf(slot)) {
            visitor.accept(referent);
        }
    }

    @Override
    void writeHead(Object array, ValueWriter out) {
        out.writeCount(((Object[]) array).length);
    }

    @Override
    final Object readHead(ValueReader in) {
        return Array.newInstance(shape.type.componentType(), in.readLength());
    }

    @Override
    final void writeCells(IntList born, ValueWriter out) {
        Prefetcher writer = new References(table).writerTo(out);
        for (int i = 0; i < born.size(); i++) {
            forEachReferent(born.get(i), writer);
        }
        writer.flush();
        changed.writeAscending(out);
        for (int i = 0; i < changed.size(); i++) {
            writer.accept(twinOf(changed.get(i) >>> SLICE_BITS)[changed.get(i) % SLICE]);
        }
        writer.flush();
    }

    /** Reads only into the twins, since an element that a later block replaces may not fit the array's type. */
    @Override
    final long readCells(IntList born, ValueReader in) {
        var references = new References(table);
        for (int i = 0; i < born.size(); i++) {
            @Nullable Object[] twin = new Object[cellsOf(get(born.get(i)))];
            for (int element = 0; element < twin.length; element++) {
                twin[element] = references.read(in);
            }
            twins[born.get(i)] = twin;
        }
        IntList changes = IntList.readAscending(in);
        for (int i = 0; i < changes.size(); i++) {
            twinOf(changes.get(i) >>> SLICE_BITS)[changes.get(i) % SLICE] = references.read(in);
        }
        return changes.size();
    }

    @Override
    final void finishReading() {
        for (int slot = 0; slot < objects.length; slot++) {
            if (objects[slot] instanceof Object[] array) {
                System.arraycopy(twinOf(slot), 0, array, from, cellsOf(array));
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // Identity is the point.
    private void compare(int slot, @Nullable Object[] array, @Nullable Object[] twin, Frontier.Feed found) {
        for (int element = 0; element < twin.length; element++) {
            Object referent = array[from + element];
            if (referent != twin[element]) {
                twin[element] = referent;
                changed.add(slot << SLICE_BITS | element);
                found.accept(referent);
            }
        }
    }

    private @Nullable Object[] twinOf(int slot) {
        return Objects.requireNonNull(twins[slot]);
    }
}
