package idem.engine.calls;

import idem.api.Future;

/** A run that fills its array, and whose history holds nothing but the arguments. */
final class WholeRun extends Run {
    long history;

    private final int[] words;
    private final int step;
    private final Future<?> future;

    WholeRun(int[] words, int step, Future<?> future) {
        this.words = words;
        this.step = step;
        this.future = future;
    }

    @Override
    public int[] array() {
        return words;
    }

    @Override
    public int first() {
        return 0;
    }

    @Override
    public int step() {
        return step;
    }

    @Override
    public int rowAt(int at) {
        return at;
    }

    @Override
    public Future<?> future() {
        return future;
    }

    @Override
    public long historyAt(int at) {
        return history;
    }

    @Override
    public void begin(long newHistory) {
        history = newHistory;
    }

    @Override
    public boolean goesOnTo(int at) {
        return at < words.length;
    }
}
