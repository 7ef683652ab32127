package idem.s3;

import java.io.IOException;

/** A request that failed for good, with a message that is fit for a user and quotes no key. */
public final class BucketException extends IOException {
    /** What a write that failed may have left on the server. */
    public enum Kind {
        /** The key has an object, and the write was to replace none. It may be the write's own, if an answer was lost. */
        TAKEN,
        /** A connection broke, or an upload was over already, so an earlier try may have made the object. */
        IN_DOUBT,
        /** The server refused, or stayed silent, so that it is no use to ask it more. */
        OTHER
    }

    private final Kind kind;
    private final boolean mayPass;

    BucketException(String message) {
        this(message, Kind.OTHER, false);
    }

    BucketException(String message, Kind kind, boolean mayPass) {
        super(message);
        this.mayPass = mayPass;
        this.kind = kind;
    }

    /** Says whether the server was silent or in trouble, or the keys have expired. Any other refusal is final. */
    public boolean mayPass() {
        return mayPass;
    }

    public Kind kind() {
        return kind;
    }
}
