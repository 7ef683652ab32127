package idem.verifier.program;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One active object as the wiring left it.
 *
 * @param type the interface that callers see
 * @param state shares nothing mutable with any other object. Inside it, a reference is a {@link
 *     idem.verifier.runtime.Forwarder} to a {@link WiredReference}, a publisher is a {@link WiredPublisher}, and the future
 *     of one of the wiring's requests is a {@link WiringFuture}.
 * @param statics its own copies of the static state that {@code state} holds part of, or null if it holds none: see
 *     {@link idem.api.spi.Activity#statics}
 * @param senders the ids of the other objects that hold a reference to this one, ascending
 * @param patterns those of all the publishers that it holds
 */
public record WiredObject(
        String name,
        Class<?> type,
        Object state,
        @Nullable Object @Nullable [] statics,
        int[] senders,
        List<String> patterns) {}
