package idem.api.spi;

import idem.api.Future;

/**
 * The future of a request. Its name is the same in every run. Two futures are equal if their names are, and {@link
 * #hashCode} and {@link #toString} depend on the name alone, so a program can't tell copies apart.
 */
public abstract class NamedFuture<T> implements Future<T> {
    private final long caller;
    private final long number;

    /** Names the {@code number}th future, from 0, that the object with id {@code caller} asked for. */
    protected NamedFuture(long caller, long number) {
        this.caller = caller;
        this.number = number;
    }

    /**
     * Stands for {@code future.get()} where the check has shown that the result is only ever read.
     *
     * @return the value, which other objects may have too
     */
    public static <T> T read(Future<T> future) {
        return future instanceof NamedFuture<T> named ? named.getShared() : future.get();
    }

    /**
     * Does what {@link #get} does, but need not make a new copy.
     *
     * @return a value that may share any part with others, except the keys of its maps and the elements of its sets
     */
    protected T getShared() {
        return get();
    }

    /** {@return the id of the object that sent the request} */
    public final long caller() {
        return caller;
    }

    /** {@return how many futures the caller had asked for before this one} */
    public final long number() {
        return number;
    }

    @Override
    public final boolean equals(Object other) {
        return other instanceof NamedFuture<?> that && caller == that.caller && number == that.number;
    }

    @Override
    public final int hashCode() {
        Activity.noteId();
        return Long.hashCode(caller * 0x9E3779B97F4A7C15L + number);
    }

    @Override
    public final String toString() {
        Activity.noteId();
        return "future " + caller + ":" + number;
    }
}
