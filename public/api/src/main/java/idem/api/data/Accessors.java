package idem.api.data;

import idem.api.spi.Columns;
import org.jspecify.annotations.Nullable;

/** Not for programs. The check adds it to each record that has an accessor of its own, so that Idem writes what that returns. */
public interface Accessors {
    /** {@return what each of the record's accessors returns} */
    @Nullable
    Object[] callEachAccessor();

    /** {@return a record whose fields are what the accessors of {@code record} return} */
    static Record asShown(Record record) {
        return record instanceof Accessors own
                ? (Record) Columns.withComponents(record, own.callEachAccessor())
                : record;
    }
}
