package idem.verifier;

import org.jspecify.annotations.Nullable;

/** A program could not be checked: its jar is unreadable, or its wiring did not finish. The message is one line. */
public final class BadProgramException extends RuntimeException {
    public BadProgramException(String message) {
        this(message, null);
    }

    public BadProgramException(String message, @Nullable Throwable cause) {
        super(message.replaceAll("\\s*\\R\\s*", " "), cause);
    }
}
