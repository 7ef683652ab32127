package idem.api.data;

import idem.api.Future;
import java.util.BitSet;

/** What is asked of the object that runs the function of one broadcast or report. It runs that after the wiring's last request. */
interface Errand {
    Future<Object> broadcast(Fn.Source<?> source);

    /** Is asked after {@link #broadcast}. */
    Future<SharedParts> sharedParts();

    void report(Fn.Report report);

    /** Hears that something else holds the {@linkplain idem.api.spi.Holdings#numbered parts} with these numbers, so the function may not change those. */
    void share(BitSet parts);

    /** Only the object itself asks this, and the next two. */
    Future<Object> compute();

    Future<SharedParts> sharedOnceComputed();

    void publish();
}
