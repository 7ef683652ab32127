package idem.api;

import idem.api.spi.Ready;

/**
 * The result of a request, which may not have been served yet. A future is a value: it can be stored, passed, nested in
 * other values and returned, all without waiting. There is no way to ask whether it is filled, since the answer would
 * depend on timing. Programs do not implement this interface.
 */
public interface Future<T> {
    /**
     * Waits until the future is filled. The object serves nothing meanwhile.
     *
     * @return the result; of a request, as if it were a new copy at every call
     * @throws RequestFailedException if the request threw
     */
    T get();

    /** {@return a future that is already filled, which is how a method returns a result that it has} */
    static <T> Future<T> of(T value) {
        return new Ready<>(value);
    }
}
