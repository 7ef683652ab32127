package idem.cluster.store;

import java.io.IOException;
import java.nio.file.Path;

/** An upload does not have the hash that came with it. Either the disk or the sender is at fault. */
final class WrongHashException extends IOException {
    private static final long serialVersionUID = 1;

    WrongHashException(String sha256, Path file) {
        super("blob " + sha256 + " did not read back as it was written to " + file);
    }
}
