package idem.engine.snapshot;

import idem.verifier.heap.RawFields;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A page of objects that are copied field by field.
 *
 * <pre>
 * cells = for each field: its value in each new object | the slots in which it changed | its value in each of those
 * </pre>
 */
final class FieldPage extends Page {
    /** So many objects stay in the processor's nearest cache while one field after another is compared. */
    static final int TILE_SLOTS = 256;

    private final Column.OfReferences[] references;
    private final Column[] columns;
    private final Column[] changeable;

    /** Those that have twins or referents. */
    private final Column[] followed;

    FieldPage(ObjectTable table, int index, Shape shape) {
        super(table, index, shape);
        references = shape.references.stream()
                .map(field -> new Column.OfReferences(this, field))
                .toArray(Column.OfReferences[]::new);
        columns = Stream.concat(
                        Arrays.stream(shape.primitives).map(field -> new Column.OfPrimitives(this, field)),
                        Arrays.stream(references))
                .toArray(Column[]::new);
        changeable = Arrays.stream(columns).filter(column -> column.changeable).toArray(Column[]::new);
        followed = Arrays.stream(columns)
                .filter(column -> column.changeable || column instanceof Column.OfReferences)
                .toArray(Column[]::new);
    }

    @Override
    int cellsOf(Object object) {
        return columns.length;
    }

    @Override
    void resize(int slots) {
        for (Column column : changeable) {
            column.resize(slots);
        }
    }

    @Override
    long compareWithTwins(Frontier.Feed found) {
        for (int slot = 0; shape.isThrowable && slot < objects.length; slot++) {
            if (objects[slot] instanceof Throwable thrown) {
                Throwables.materialize(thrown);
            }
        }
        for (int from = 0; from < objects.length; from += TILE_SLOTS) {
            for (Column column : changeable) {
                column.compare(from, Math.min(objects.length, from + TILE_SLOTS), found);
            }
        }
        long changes = 0;
        for (Column column : changeable) {
            changes += column.changed.size();
        }
        return changes;
    }

    @Override
    void makeTwins(int slot, Frontier.Feed found) {
        Object object = get(slot);
        if (shape.isThrowable) {
            Throwables.materialize((Throwable) object);
        }
        for (Column column : followed) {
            column.makeTwin(slot, object, found);
        }
    }

    @Override
    void dropTwins(int slot) {
        for (Column.OfReferences column : references) {
            column.dropTwin(slot);
        }
    }

    @Override
    void forgetChanges() {
        for (Column column : changeable) {
            column.changed.release();
        }
    }

    @Override
    void forEachReferent(int slot, Consumer<@Nullable Object> visitor) {
        for (Column.OfReferences column : references) {
            visitor.accept(column.referent(slot));
        }
    }

    @Override
    Object readHead(ValueReader in) {
        return RawFields.allocate(shape.type);
    }

    @Override
    void writeCells(IntList born, ValueWriter out) {
        for (Column column : columns) {
            column.write(born, out);
            column.changed.writeAscending(out);
            column.write(column.changed, out);
        }
    }

    @Override
    long readCells(IntList born, ValueReader in) {
        long changes = 0;
        for (Column column : columns) {
            column.read(born, in);
            IntList changed = IntList.readAscending(in);
            column.read(changed, in);
            changes += changed.size();
        }
        return changes;
    }
}
