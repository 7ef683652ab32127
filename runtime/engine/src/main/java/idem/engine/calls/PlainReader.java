package idem.engine.calls;

import idem.api.Future;

/** Reads words that name no future. */
public final class PlainReader extends WordReader {
    public PlainReader(int[] words, int start) {
        this.words = words;
        at = start;
    }

    @Override
    protected Future<?> future(long caller, long number) {
        throw new InternalError("a future is named where none can be");
    }
}
