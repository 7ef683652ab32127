package idem.engine.channels;

import idem.engine.futures.Cell;

/** The object that sends through an outbox. */
public interface Caller {
    /** Makes the future of the request that it is sending, whose receiver may be known to have {@code halted} before it. */
    Cell newFuture(String callee, String method, boolean halted);

    /** Asks it to stop soon, and not go on until {@code full} has room. */
    void holdBack(Outbox full);

    /** Returns the place for what it sends although it has been asked to stop. */
    Spool spool();

    /** Counts what it has done, such as the requests that it has begun. That is positive, and the same at the same point of any replay. */
    long age();

    /** Tells it that it has a request from itself, which goes before any other. */
    void calledItself();
}
