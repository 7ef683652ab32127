package idem.verifier.program;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/**
 * A request that the wiring sent.
 *
 * @param arguments private copies
 * @param future null if the request is one-way
 */
public record WiringRequest(
        int receiver,
        Method method,
        @Nullable Object[] arguments,
        @Nullable WiringFuture<?> future) {}
