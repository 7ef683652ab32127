package idem.api;

import java.nio.charset.StandardCharsets;

/** The right to publish results under certain names. It comes from {@link Wiring#publisher}; one object holds it. */
public interface Publisher {
    /**
     * Publishes a result, without waiting for it to be saved. Its bytes are all that was {@linkplain #append appended} under
     * that name, and then {@code content}.
     *
     * @param name up to 200 ASCII letters, digits, dots, dashes, underscores and equals signs, with slashes between folders;
     *     no part of it may start with a dot
     * @throws IllegalArgumentException if the name is malformed, not this publisher's, or already published
     */
    void publish(String name, byte[] content);

    /** Publishes text as UTF-8. */
    default void publish(String name, String text) {
        publish(name, text.getBytes(StandardCharsets.UTF_8));
    }

    /** Publishes all that was {@linkplain #append appended} under a name. */
    default void publish(String name) {
        publish(name, new byte[0]);
    }

    /**
     * Adds to a result that is yet to be published, and that may grow far larger than the heap. Nobody sees any of it until
     * it is published, and a run fails if it ends before then.
     *
     * @throws IllegalArgumentException as {@link #publish(String, byte[])} does
     */
    default void append(String name, byte[] piece) {
        throw new UnsupportedOperationException("this publisher is not the wiring's, and can't append to " + name);
    }

    /** Appends text as UTF-8. */
    default void append(String name, String text) {
        append(name, text.getBytes(StandardCharsets.UTF_8));
    }
}
