package idem.engine.trace;

import idem.engine.ports.Transit;
import org.jspecify.annotations.Nullable;

/** What set some of a shard's objects going: an arrival, a result that one of them published, or the shard's birth. */
public final class Cause {
    /** When the shard began to act on it, and how its time sheet stood then. */
    final long sinceNs;

    final long[] reading;

    /** Null if it is not an arrival. */
    final @Nullable Arrival arrival;

    Transit transit = Transit.NONE;

    /** The first object that it woke, which stands for them all. */
    @Nullable
    Traced waiter;

    /** The chain up to {@link #sinceNs}. An arrival's is not worked out until something is sent because of it. */
    @Nullable
    Chain chain;

    /** The chain as it was last sent, and when it ended. One slice often sends it to many shards. */
    byte[] sent = Arrival.NO_CHAIN;

    long sentNs;

    Cause(TimeSheet sheet, @Nullable Arrival arrival) {
        sinceNs = sheet.lookedNs();
        reading = sheet.reading();
        this.arrival = arrival;
    }
}
