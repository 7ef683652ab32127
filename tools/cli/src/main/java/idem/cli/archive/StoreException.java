package idem.cli.archive;

import java.io.IOException;

/** A failure of an {@link ObjectStore}, or of what it holds, with a message that is fit for a user. */
public final class StoreException extends IOException {
    StoreException(String message) {
        super(message);
    }
}
