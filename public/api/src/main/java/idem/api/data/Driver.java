package idem.api.data;

import java.util.List;

/** What the wiring asks of the object that runs one action. */
interface Driver {
    /** Takes each stage's work in a request, so that the check sees whether the functions capture only values. */
    void start(List<Job.Work> stages);
}
