package idem.cluster.bucket;

/** A chunk could not be read from its bucket. The message names the object, and quotes no key. */
public final class UnreadableObjectException extends RuntimeException {
    private final boolean mayPass;

    UnreadableObjectException(String why, boolean mayPass) {
        super(why);
        this.mayPass = mayPass;
    }

    /** Says whether the server was silent or in trouble, rather than refusing. */
    public boolean mayPass() {
        return mayPass;
    }
}
