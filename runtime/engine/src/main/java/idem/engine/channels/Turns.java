package idem.engine.channels;

/** What a shard's channels ask of its objects. A <em>slot</em> is an object's number in its shard. */
public interface Turns {
    /** Gives an object a turn. It is harmless if the object has nothing to do, or if the slot has been vacated since. */
    void wake(int slot);
}
