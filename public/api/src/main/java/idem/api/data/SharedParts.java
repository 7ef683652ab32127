package idem.api.data;

import idem.api.spi.Aliases;
import java.util.Collections;
import java.util.List;

/**
 * Which parts of a {@link Deferred}'s value were shared before it was copied.
 *
 * @param marks as {@link Aliases} has them: for each element if the value {@code isOfRows}, and otherwise for the value as one row
 */
record SharedParts(long[] marks, boolean isOfRows) {
    static SharedParts none() {
        return new SharedParts(new long[0], false);
    }

    static SharedParts of(Object value, List<Object> heldElsewhere) {
        return new SharedParts(Aliases.find(List.of(Collections.singletonList(value)), heldElsewhere), false);
    }

    /** Nothing says where an {@code addAll} has put the shared parts of two containers, so any part but the first may be one. */
    static SharedParts anyButTheFirst() {
        return new SharedParts(new long[] {~1L}, false);
    }

    List<Object> in(Object copy) {
        return Aliases.marked(List.of(isOfRows ? copy : Collections.singletonList(copy)), marks);
    }
}
