package idem.api;

import org.jspecify.annotations.Nullable;

/** Implemented by the class of an object that chooses which sender it serves next. */
public interface Selective {
    /**
     * Names the sender of the next request. It is asked exactly once for each choice, when no request from the wiring
     * or from the object itself is queued. It must not wait. If it throws, the object halts.
     *
     * @return the sender to wait for, or null to serve nobody ever again
     */
    @Nullable
    Sender nextSender();
}
