package idem.api;

/** Thrown by wiring to refuse its input. The user sees the message as one line, and nothing runs. */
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
