package idem.api.data;

import java.util.List;

/** What the wiring asks of the object that runs one action. */
interface Driver {
    /** A stage's work, and an {@code Optional} with its tail's reducer. */
    record Code(Job.Work work, Object reducer) {}

    /** Takes each stage's code in a request, so that the check sees whether the functions capture only values. */
    void start(List<Code> codes);
}
