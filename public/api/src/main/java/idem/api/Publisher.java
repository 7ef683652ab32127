package idem.api;

import java.nio.charset.StandardCharsets;

/** The right to publish results under certain names. It comes from {@link Wiring#publisher}; one object holds it. */
public interface Publisher {
    /**
     * Publishes a result, without waiting for it to be saved.
     *
     * @param name up to 200 ASCII letters, digits, dots, dashes and underscores, not starting with a dot
     * @throws IllegalArgumentException if the name is malformed, not this publisher's, or already published
     */
    void publish(String name, byte[] content);

    /** Publishes text as UTF-8. */
    default void publish(String name, String text) {
        publish(name, text.getBytes(StandardCharsets.UTF_8));
    }
}
