package idem.engine.serving;

import idem.engine.frames.Continuation;
import org.jspecify.annotations.Nullable;

/**
 * A request that is being served but is not running.
 *
 * @param number its place in the object's history
 * @param future the number of its future, or -1 if it is one-way
 * @param awaitedSender for {@link Reason#SERVE}
 * @param outer the request whose {@code serve} took this one
 */
record Suspended(
        Continuation frames,
        long number,
        int method,
        long sender,
        long future,
        Reason reason,
        long awaitedSender,
        @Nullable Suspended outer) {

    enum Reason {
        /** It was pre-empted, or waits for a future. Resuming it is always safe: it asks again. */
        PAUSE,
        /** It is in {@code serve}, and the request has not come. */
        SERVE,
        /** It is in {@code serve}, which is to return when it is resumed. */
        SERVED
    }

    Suspended served() {
        return new Suspended(frames, number, method, sender, future, Reason.SERVED, awaitedSender, outer);
    }

    Suspended with(Continuation otherFrames, @Nullable Suspended otherOuter) {
        return new Suspended(otherFrames, number, method, sender, future, reason, awaitedSender, otherOuter);
    }
}
