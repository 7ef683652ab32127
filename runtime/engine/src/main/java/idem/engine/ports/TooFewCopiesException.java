package idem.engine.ports;

import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Some blobs were not recorded, since too few machines still hold them. Whoever has their bytes must store them again. */
public final class TooFewCopiesException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient List<BlobRef> blobs;

    public TooFewCopiesException(List<BlobRef> blobs) {
        super("too few machines hold " + blobs.size() + " of the blobs");
        this.blobs = blobs;
    }

    /** Returns the blobs that were the cause of a future's failure, if any were. */
    public static List<BlobRef> blobsOf(@Nullable Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof TooFewCopiesException tooFew ? tooFew.blobs : List.of();
    }
}
