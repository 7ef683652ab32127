package idem.verifier.runtime;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.regex.PatternSyntaxException;

/**
 * Tells the machine's failures, such as the end of the stack or the heap, from the program's. Where they strike differs
 * from run to run, so they end the run: no handler sees one, and no request fails or object halts with one.
 */
public final class MachineFailures {
    private MachineFailures() {}

    /** Throws the machine's failure that {@code thrown} is, or that the JDK has made its cause or suppressed in it. */
    public static void rethrowAnyIn(Throwable thrown) {
        Set<Throwable> seen = Collections.newSetFromMap(new IdentityHashMap<>(2));
        Deque<Throwable> pending = new ArrayDeque<>(2);
        for (Throwable next = thrown; next != null; next = pending.poll()) {
            rethrowIfOne(next);
            if (seen.add(next)) {
                Collections.addAll(pending, next.getSuppressed());
                // The program gave its own exceptions their causes, and may have overridden the method.
                Throwable cause = next instanceof Identified ? null : next.getCause();
                if (cause != null) {
                    pending.add(cause);
                }
            }
        }
    }

    /**
     * The only errors that a program can create are {@link Error} itself, {@link AssertionError} and its own subclasses
     * of them, and those count as ordinary exceptions.
     */
    private static void rethrowIfOne(Throwable thrown) {
        if (thrown instanceof Error error
                && !(error instanceof Identified)
                && error.getClass() != AssertionError.class
                && error.getClass() != Error.class) {
            throw error;
        }
        // Compiling a pattern drops the error, and leaves only these words.
        if (thrown instanceof PatternSyntaxException syntax
                && String.valueOf(syntax.getDescription()).startsWith("Stack overflow")) {
            Error overflow = new StackOverflowError(syntax.getDescription());
            overflow.setStackTrace(syntax.getStackTrace());
            throw overflow;
        }
    }
}
