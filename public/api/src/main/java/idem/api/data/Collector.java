package idem.api.data;

import idem.api.Future;

/** What the wiring asks of the object at the end of an action. */
interface Collector extends Inlet {
    /** Takes the closure of a {@link Fn.Binary}, or an empty one, and of the {@link Fn} that gets a list of what is left. */
    Future<Object> collect(Closure reducer, Closure finish);

    void write();
}
