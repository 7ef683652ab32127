package idem.verifier;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A program could not be checked: its jar is unreadable, or its wiring did not finish. The message is one line. */
public final class BadProgramException extends RuntimeException {
    private final transient List<String> trace;

    public BadProgramException(String message) {
        this(message, null);
    }

    public BadProgramException(String message, @Nullable Throwable cause) {
        this(message, cause, List.of());
    }

    BadProgramException(String message, @Nullable Throwable cause, List<String> trace) {
        super(message.replaceAll("\\s*\\R\\s*", " "), cause);
        this.trace = trace;
    }

    /** Returns the stack and causes of what the program threw, a line each, or nothing if it threw nothing. */
    public List<String> trace() {
        return trace;
    }
}
