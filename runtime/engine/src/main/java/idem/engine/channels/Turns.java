package idem.engine.channels;

import idem.engine.futures.Cell;

/** What both ends of a shard's channels ask of its objects. A <em>slot</em> is an object's number in its shard. */
public interface Turns {
    /** Gives an object a turn. It is harmless if the object has nothing to do, or if the slot has been vacated since. */
    void wake(int slot);

    /** Asks the running object to stop soon, and not to go on until that sending row has credit. */
    void holdBack(int row);

    /** Tells the running object that it has a request from itself, which goes before any other. */
    void calledItself();

    /** Makes the future of the running object's request, whose receiver may be known to have {@code halted} before it. */
    Cell newFuture(String callee, String method, boolean halted);
}
