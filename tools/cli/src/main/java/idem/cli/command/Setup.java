package idem.cli.command;

import idem.s3.BucketException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.FileSystemException;

/** A step that can only fail because of what the user gave it: a path, a port, an address or credentials. */
@FunctionalInterface
public interface Setup<T> {
    T get() throws IOException, InterruptedException;

    static <T> T attempt(Setup<T> step) {
        try {
            return step.get();
        } catch (FileSystemException e) {
            throw CommandException.badUsage("can't use " + e.getFile() + " (" + FileTrouble.reason(e)
                    + "); check the path and its permissions");
        } catch (IOException | IllegalArgumentException e) {
            // A server that is busy or down is no mistake of the user's, and a scheduler should try again.
            throw e instanceof InterruptedIOException || (e instanceof BucketException failure && failure.mayPass())
                    ? CommandException.runFailed(String.valueOf(e.getMessage()))
                    : CommandException.badUsage(String.valueOf(e.getMessage()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw CommandException.runFailed("interrupted");
        }
    }
}
