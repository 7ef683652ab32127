package idem.cluster.store;

import idem.engine.ports.BlobRef;
import java.io.IOException;

/** A disk's own record of which blobs are results. It is thread-safe. */
public interface ResultNames {
    /** Notes, durably, a result that is being written. */
    void label(ResultLabel label, BlobRef blob) throws IOException;

    /** Says whether a blob is part of any run that this disk has heard of, even one that the leader has forgotten. */
    boolean names(String sha256);
}
