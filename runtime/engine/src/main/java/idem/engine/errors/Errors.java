package idem.engine.errors;

import java.lang.System.Logger.Level;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Keeps an error in one step of advice or of a duty from those around it, and logs it. Any thread may call it. */
public final class Errors {
    private static final System.Logger LOG = System.getLogger(Errors.class.getName());
    private static final Repeats REPEATS = new Repeats();
    private static final ThreadLocal<BiConsumer<String, Throwable>> WITNESS = new ThreadLocal<>();

    private Errors() {}

    /** Takes a step, and says whether it got to its end. {@code what} names it in the log. */
    public static boolean survive(String what, Runnable step) {
        try {
            step.run();
            return true;
        } catch (OutOfMemoryError e) {
            throw e;
        } catch (RuntimeException | Error e) {
            report(what, e);
            return false;
        }
    }

    /** Returns what {@code advice} gives, or if that throws, what {@code otherwise} does. */
    public static <T> T orElse(String what, Supplier<T> advice, Supplier<T> otherwise) {
        try {
            return advice.get();
        } catch (OutOfMemoryError e) {
            throw e;
        } catch (RuntimeException | Error e) {
            report(what, e);
            return otherwise.get();
        }
    }

    /** Logs an error that the caller outlives. One that repeats is counted, and printed ever more rarely. */
    public static void report(String what, Throwable thrown) {
        Throwable error = unwrap(thrown);
        if (error instanceof CancellationException) {
            // Whatever the step belonged to has been closed.
            return;
        }
        BiConsumer<String, Throwable> witness = WITNESS.get();
        if (witness != null) {
            witness.accept(what, error);
        }
        // A message may hold a number, and so differ each time.
        StackTraceElement[] stack = error.getStackTrace();
        REPEATS.count(what + error.getClass() + (stack.length == 0 ? "" : stack[0]))
                .ifPresent(times -> LOG.log(Level.WARNING, what + " met an error" + times, error));
    }

    /** Takes off the wrapper in which futures pass a failure on. */
    public static Throwable unwrap(Throwable thrown) {
        Throwable cause = thrown.getCause();
        return thrown instanceof CompletionException && cause != null ? cause : thrown;
    }

    /** Has {@code witness} told of each error that this thread outlives from now on. A simulator would otherwise miss such bugs. */
    public static void setWitness(BiConsumer<String, Throwable> witness) {
        WITNESS.set(witness);
    }
}
