package idem.engine.skipping;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;

/**
 * Says how long a run's tapes may grow, from the work that it has done so far. Each host takes the others to be like itself. It is
 * thread-safe.
 */
public final class TapeBudget {
    /** Beyond so much, the disks are dearer than the time. */
    private static final long PLENTY_BYTES = 6L << 30;

    private static final long NS_PER_BYTE_BEYOND = 2_000;

    /** What others leave unused lets an object exceed its share, by two to this power while nothing is used. */
    private static final int SLACK_DOUBLINGS = 12;

    /** While all the tapes together take less than this part of the pool, none is held to its share. */
    private static final int FREE_PART_OF_POOL = 8;

    /** A tape that saves little has that slack only while so small a part of the budget is used. */
    private static final int PARTS_TO_SPARE = 16;

    /**
     * One thread writes a tape, and may be the run's critical path, as a hub's is on a large cluster. So beyond the pool for each of its host's
     * cores, each byte of one tape needs so much work from every one of those.
     */
    private static final long SERIAL_NS_PER_BYTE = 64;

    private final IntSupplier liveNodes;

    private final LongAdder workNs = new LongAdder();
    private final LongAdder tapedBytes = new LongAdder();

    /** It is 0 until it is first needed. */
    private volatile int nodes;

    private volatile int cores = 1;

    public TapeBudget(IntSupplier liveNodes) {
        this.liveNodes = liveNodes;
    }

    public void runsOn(int hostsCores) {
        cores = hostsCores;
    }

    /** Counts time that objects or tasks have taken, or that a remembered task once took. */
    public void worked(long ns) {
        workNs.add(ns);
    }

    /** Estimates what the whole run has cost so far. */
    long runsWorkNs() {
        return workNs.sum() * nodes();
    }

    /** Says whether an object with that {@linkplain Shares share} may store some more, and counts that if so. */
    boolean grants(long moreBytes, long ownBytes, int share, boolean isValuable, Taping taping) {
        long pooledBytes = taping.pooledBytes();
        long hostsNs = workNs.sum();
        if (ownBytes > cores * pooledBytes + hostsNs / cores / SERIAL_NS_PER_BYTE) {
            return false;
        }
        int hosts = nodes();
        long ns = hostsNs * hosts;
        long budget = pooledBytes + Math.min(ns / taping.nsPerByte(), PLENTY_BYTES + ns / NS_PER_BYTE_BEYOND);
        long allBytes = tapedBytes.sum() * hosts;
        double unused = Math.max(0, 1 - (double) allBytes * (isValuable ? 1 : PARTS_TO_SPARE) / (budget + 1));
        boolean isGranted = allBytes < pooledBytes / FREE_PART_OF_POOL
                || ownBytes <= Math.pow(2, SLACK_DOUBLINGS * unused) * budget * share / Shares.WHOLE;
        if (isGranted) {
            tapedBytes.add(moreBytes);
        }
        return isGranted;
    }

    private int nodes() {
        int known = nodes;
        if (known == 0) {
            known = Math.max(1, liveNodes.getAsInt());
            nodes = known;
        }
        return known;
    }
}
