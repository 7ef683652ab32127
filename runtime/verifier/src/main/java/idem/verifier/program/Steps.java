package idem.verifier.program;

import java.util.OptionalDouble;

/** What one object has told {@link idem.api.Idem#progress}, or the sums for several. */
public record Steps(long done, long total) {
    public static final Steps NONE = new Steps(0, 0);

    public Steps plus(Steps other) {
        return new Steps(done + other.done, total + other.total);
    }

    public Steps minus(Steps other) {
        return new Steps(done - other.done, total - other.total);
    }

    /** {@return the share that is done, from 0 to 1, if any object has given a total} */
    public OptionalDouble share() {
        return total > 0 ? OptionalDouble.of(Math.clamp((double) done / total, 0, 1)) : OptionalDouble.empty();
    }
}
