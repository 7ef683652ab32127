package idem.engine.futures;

import idem.engine.wire.WordBuffer;
import idem.engine.wire.WordCursor;

/** The name of the {@code number}th future that the object {@code caller} asked for. */
public record FutureName(long caller, long number) {
    public static FutureName read(WordCursor in) {
        return new FutureName(in.getLong(), in.getLong());
    }

    /** Says whether one object asked for both, and for this one first. */
    public boolean isBefore(FutureName other) {
        return caller == other.caller && number < other.number;
    }

    public void write(WordBuffer out) {
        out.putLong(caller).putLong(number);
    }
}
