package idem.api.data;

import java.util.List;

/** What the wiring asks of the object that runs one action. */
interface Driver {
    /** The closures of a {@link Job.Work}, and of an {@code Optional} with its tail's reducer. */
    record Code(Closure work, Closure reducer) {}

    /** Takes each stage's code in a request, so that the check sees whether the functions capture only values. */
    void start(List<Code> codes);
}
