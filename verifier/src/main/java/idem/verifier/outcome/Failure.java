package idem.verifier.outcome;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * An object that halted.
 *
 * @param during the name of the one-way request's method, or {@code nextSender}, or {@code constructor} for a child
 * @param exception its class name, then a colon and its message if it has one
 * @param location the innermost line of program code, as {@code Book.java:12}, or empty if unknown
 */
public record Failure(long id, String object, String during, String exception, String location) {
    /** A report travels as UTF-8, which can't spell half of a surrogate pair, so no executor's has one. */
    public Failure {
        exception = new String(exception.getBytes(UTF_8), UTF_8);
    }

    Failure withoutMessage() {
        int colon = exception.indexOf(':');
        return colon < 0 ? this : new Failure(id, object, during, exception.substring(0, colon), location);
    }

    /** Says what happened, in one line. */
    public String describe() {
        return object + " halted in " + during + (location.isEmpty() ? "" : " at " + location) + ": " + exception;
    }
}
