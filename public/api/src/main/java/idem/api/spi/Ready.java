package idem.api.spi;

import idem.api.Future;

/** A future that was made filled. It has no name, and travels as its value. */
public record Ready<T>(T value) implements Future<T> {
    @Override
    public T get() {
        return value;
    }
}
