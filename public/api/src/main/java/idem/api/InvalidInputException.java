package idem.api;

/**
 * Refuses the input. From the wiring, the user sees the message as one line, and nothing runs. In an object it is an exception like
 * any other, but if it halts the object and the run publishes nothing, the run is reported in the same way.
 */
public final class InvalidInputException extends RuntimeException {
    /** Refuses a file as a whole. */
    public InvalidInputException(String file, String problem) {
        super(file + ": " + problem);
    }

    /** Refuses one line of a file, counting from 1. */
    public InvalidInputException(String file, long line, String problem) {
        super(file + ":" + line + ": " + problem);
    }
}
