package idem.api.data;

import idem.api.spi.Aliases;
import java.util.Collections;
import java.util.List;

/**
 * Which parts of a {@link Deferred}'s value were shared before it was copied.
 *
 * @param marks as {@link Aliases} has them: for each element if the value {@code isOfRows}, and otherwise for the value as one row
 */
record SharedParts(Object marks, boolean isOfRows) {
    static SharedParts none() {
        return new SharedParts(new long[0], false);
    }

    /** Returns the columns in which a value is the only row. */
    static List<Object> columnsOf(Object value) {
        return List.of(Collections.singletonList(value));
    }

    List<Object> in(Object copy) {
        return Aliases.marked(isOfRows ? List.of(copy) : columnsOf(copy), marks);
    }
}
