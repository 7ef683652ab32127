package idem.engine.calls;

/** What the cursors of one shard's stubs share: the pages that they write in, and the only thread that may. */
public abstract class CursorPages {
    /** The id of the thread that is giving an object a turn, or 0. Others may read a stale value, but never one that names them. */
    protected long writerId;

    protected abstract int[] page(int number);

    /** Puts a mark in one of the shard's mark channels, and says whether the calling code may. */
    protected boolean mark(int channel, int receiver, long key) {
        return false;
    }
}
