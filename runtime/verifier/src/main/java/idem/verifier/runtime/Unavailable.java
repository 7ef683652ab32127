package idem.verifier.runtime;

import idem.api.RequestFailedException;
import org.jspecify.annotations.Nullable;

/**
 * The errors that stand for what Idem withholds from a library: a forbidden call, or what an initializer left undone. Plain
 * Java would have thrown none of them, so code that caught one and went on would give another answer than Java's. They are
 * known by their words, since only those travel with a failed future.
 */
public final class Unavailable {
    private static final String CANNOT_RUN = " can't run in Idem: ";

    private Unavailable() {}

    /** {@return the message of such an {@link Error}} */
    public static String message(String what, String why) {
        return what + CANNOT_RUN + why;
    }

    /** {@return whether it is one} It halts its object even in a request that has a future, which it has left half done. */
    public static boolean is(Throwable thrown) {
        if (thrown instanceof RequestFailedException failed) {
            return failed.type().equals(Error.class.getName()) && isMessage(failed.detail());
        }
        return thrown.getClass() == Error.class && isMessage(thrown.getMessage());
    }

    /** Throws it again if it is one, so that the handler which was about to run does not. */
    static void rethrowIfOne(Throwable thrown) {
        if (!is(thrown)) {
            return;
        } else if (thrown instanceof Error error) {
            throw error;
        }
        throw (RequestFailedException) thrown;
    }

    private static boolean isMessage(@Nullable String message) {
        return message != null && message.contains(CANNOT_RUN);
    }
}
