package idem.testkit.simulation;

import idem.engine.errors.Errors;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Checks that Idem meets no error of its own making. It outlives most, so the run's answer would not show them. */
public final class SurvivedErrors {
    private SurvivedErrors() {}

    /** Tells {@code breach} of each that this thread meets from now on. */
    public static void reportTo(Consumer<String> breach) {
        Errors.setWitness((what, error) -> {
            if (!isInjected(error)) {
                breach.accept(what + " met an error: " + error + " at " + origin(error));
            }
        });
    }

    /** One that a model or a test has thrown is a fault like any other, unless it is a failed assertion. */
    private static boolean isInjected(Throwable error) {
        Throwable cause = error.getCause();
        return cause != null
                ? isInjected(cause)
                : !(error instanceof AssertionError) && origin(error).startsWith("idem.testkit.");
    }

    private static String origin(Throwable error) {
        return Stream.of(error.getStackTrace())
                .filter(frame -> frame.getClassName().startsWith("idem."))
                .map(frame -> frame.getClassName() + "." + frame.getMethodName() + ":" + frame.getLineNumber())
                .findFirst()
                .orElse("an unknown place");
    }
}
