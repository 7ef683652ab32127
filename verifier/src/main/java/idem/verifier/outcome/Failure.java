package idem.verifier.outcome;

/**
 * An object that halted.
 *
 * @param during the name of the one-way request's method, or {@code nextSender}, or {@code constructor} for a child
 * @param exception its class name, then a colon and its message if it has one
 * @param location the innermost line of program code, as {@code Book.java:12}, or empty if unknown
 */
public record Failure(long id, String object, String during, String exception, String location) {
    /** Says what happened, in one line. */
    public String describe() {
        return object + " halted in " + during + (location.isEmpty() ? "" : " at " + location) + ": " + exception;
    }
}
