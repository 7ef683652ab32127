package idem.engine.host;

import idem.engine.shard.Tuning;
import idem.engine.snapshot.Paging;

/**
 * The limits of one run on one node.
 *
 * @param cores how many workers the node has
 * @param backlogBytes how much may pile up that only a commit can free, for all the runs that
 *     {@linkplain RunHost#join share} it. At half of this the node asks for an epoch,
 *     and at the whole it stops running objects until one commits.
 */
public record HostSettings(int cores, long heapBytes, long backlogBytes, Tuning tuning) {
    public static final long ENDLESS_HEAP = Long.MAX_VALUE;

    private static final long LEAST_STANDBY_BYTES = 2 << 20;

    /** The node itself takes much of a smaller heap. */
    private static final long LEAST_ROOMY_HEAP_BYTES = 800 << 20;

    private static final long SLICE_NS = 4_000_000;
    private static final long BRIEF_TURN_NS = 16_000;
    private static final int POLL_QUANTUM = 256;

    public HostSettings(int cores, long backlogBytes, Tuning tuning) {
        this(cores, ENDLESS_HEAP, backlogBytes, tuning);
    }

    public static HostSettings of(int cores, long heapBytes) {
        return new HostSettings(
                cores,
                heapBytes,
                heapBytes / 4,
                new Tuning(SLICE_NS, POLL_QUANTUM, heapBytes / 256, false)
                        .with(Paging.on(cores))
                        .withBriefTurnNs(BRIEF_TURN_NS));
    }

    /** Says whether the backlog may get {@linkplain UncommittedBytes extra room}. */
    boolean isRoomy() {
        return heapBytes >= LEAST_ROOMY_HEAP_BYTES && heapBytes != ENDLESS_HEAP;
    }

    /** Returns how much it may fetch at once, of shards that may prove not to fit. */
    long intakeBytes() {
        return heapBytes / 16;
    }

    /** Returns how much of other nodes' shards it may keep in memory, in case they are lost. */
    long standbyBytes() {
        return Math.max(LEAST_STANDBY_BYTES, backlogBytes / 4);
    }
}
