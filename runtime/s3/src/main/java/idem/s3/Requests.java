package idem.s3;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Waits for requests that run on virtual threads. An interrupt closes the socket on which such a thread waits, and not a platform thread's. */
public final class Requests {
    private Requests() {}

    /** Returns or throws what the request did. An interrupt cancels it, and the caller stays interrupted. */
    public static <T> T await(Future<T> request) throws IOException {
        try {
            return request.get();
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException failure -> throw failure;
                case RuntimeException failure -> throw failure;
                case Error failure -> throw failure;
                case null, default -> throw new IOException(e);
            }
        } catch (InterruptedException _) {
            request.cancel(true);
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted");
        }
    }
}
