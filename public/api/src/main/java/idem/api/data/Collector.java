package idem.api.data;

import idem.api.Future;
import org.jspecify.annotations.Nullable;

/** What the wiring asks of the object at the end of an action. */
interface Collector extends Inlet {
    /** Takes a reducer, if there is one, and the function that is given a list of what is left. */
    Future<Object> collect(@Nullable Object reducer, Fn<?, ?> finish);

    /** Is asked after {@link #collect}. */
    Future<SharedParts> sharedParts();

    void write();
}
