package idem.api.data;

import idem.api.Future;

/** What is asked of the object that runs the function of one broadcast or report. It runs that after the wiring's last request. */
interface Errand {
    Future<Object> broadcast(Fn.Source<?> source);

    /** Is asked after {@link #broadcast}. */
    Future<SharedParts> sharedParts();

    void report(Fn.Report report);

    /** Hears that something else holds a part of one of the variables that the function captures, so the function may not change that. */
    void share(int variable);

    /** Only the object itself asks this, and the next two. */
    Future<Object> compute();

    Future<SharedParts> sharedOnceComputed();

    void publish();
}
