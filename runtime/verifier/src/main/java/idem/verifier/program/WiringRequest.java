package idem.verifier.program;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/**
 * A request that the wiring sent.
 *
 * @param arguments private copies that are known to be values and have no code behind them, which an executor delivers as it would any sender's
 * @param future null if the request is one-way
 */
public record WiringRequest(
        int receiver,
        Method method,
        @Nullable Object[] arguments,
        @Nullable WiringFuture<?> future) {}
