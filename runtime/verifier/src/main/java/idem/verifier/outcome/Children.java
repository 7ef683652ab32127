package idem.verifier.outcome;

import idem.verifier.program.ObjectIds;
import idem.verifier.stored.Tag;

/** The histories of children, summed, because children come and go in no fixed order. */
public record Children(
        @Tag(1) long count, @Tag(2) long served, @Tag(3) long digest) {
    public static final Children NONE = new Children(0, 0, 0);

    /** Summarises one child. */
    public static Children of(long id, long served, long hash) {
        return new Children(1, served, ObjectIds.mix(ObjectIds.mix(id) + hash));
    }

    public Children plus(Children other) {
        return new Children(count + other.count, served + other.served, digest + other.digest);
    }
}
