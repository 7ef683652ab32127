package idem.engine.links;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A part of a log that was spilled can't be read back. Only a replay of its sender can make it again. */
public final class LogLostException extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    LogLostException(IOException cause) {
        super("messages that it had put on its disk can't be read back: " + cause.getMessage(), cause);
    }
}
