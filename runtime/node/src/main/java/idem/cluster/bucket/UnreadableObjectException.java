package idem.cluster.bucket;

import idem.engine.ports.BlobRef;

/** A chunk could not be read from its bucket. The message names the object, and quotes no key. */
public final class UnreadableObjectException extends RuntimeException {
    private final transient BlobRef chunk;
    private final boolean mayPass;

    UnreadableObjectException(BlobRef chunk, String why, boolean mayPass) {
        super(why);
        this.chunk = chunk;
        this.mayPass = mayPass;
    }

    /** Says whether the server was silent or in trouble, rather than refusing. */
    public boolean mayPass() {
        return mayPass;
    }

    /** Says whether it is no use to try a chunk again. */
    public boolean isFinalFor(BlobRef wanted) {
        return !mayPass && isOf(wanted);
    }

    /** Readers of the same bytes share one fetch, though each may name another place for them. */
    boolean isOf(BlobRef wanted) {
        return chunk.equals(wanted);
    }
}
