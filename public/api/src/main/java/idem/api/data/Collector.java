package idem.api.data;

import idem.api.Future;

/** What the wiring asks of the object at the end of an action. */
interface Collector extends Inlet {
    /** Takes an {@code Optional} with a reducer, and the function that is given a list of what is left. */
    Future<Object> collect(Object reducer, Fn<?, ?> finish);

    void write();
}
