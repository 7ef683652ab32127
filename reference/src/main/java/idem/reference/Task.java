package idem.reference;

import idem.api.Future;
import idem.api.spi.Activity;
import idem.api.spi.TaskActivity;
import idem.verifier.runtime.Exceptions;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One call of {@link idem.api.Idem#task}. It has a thread of its own from the start, whether or not anybody waits. */
record Task(Function<@Nullable Object, ?> function, Words argument, Promise<?> promise) {
    void start(Motion motion, String callerName) {
        motion.start(() -> {
            try {
                Activity.enter(new TaskActivity());
                promise.fill(reply());
                motion.pause();
            } catch (RuntimeException | Error e) {
                motion.abort(callerName, e);
            }
        });
    }

    @SuppressWarnings("NullAway") // A result may be null, whatever its type.
    private Words reply() {
        try {
            return Encoder.value(Future.of(function.apply(new Decoder(argument).value())));
        } catch (Throwable thrown) {
            return Encoder.failure(Exceptions.summary(thrown));
        }
    }
}
