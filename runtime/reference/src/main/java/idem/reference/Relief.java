package idem.reference;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Helps the objects of a run that may never come to a standstill. It adds carriers for those that get no turn, since others
 * only compute, and widens the lanes from which nothing is taken. Work that is slow looks the same as work that never ends,
 * so it adds no more of either than the heap seems to have room for.
 */
final class Relief {
    /** Endless objects would never make room, so after this long one carrier is added whatever the heap holds. */
    private static final long PATIENCE_WITHOUT_ROOM_S = 60;

    /** How long a run goes on that is better repeated, or whose heap stays full, in case its results are about to come. */
    private static final long GRACE_S = 10;

    /** What share of the heap the work that is under way may be expected to take. */
    private static final double MOST_OF_THE_HEAP = 0.75;

    /** Their senders may be endless, so stalled lanes are doubled readily only while they take this share of the heap. */
    private static final double SMALL_LANES_SHARE = 1.0 / 64;

    /** Larger ones are doubled once a minute, if that leaves no more than this share in use. */
    private static final double LARGE_LANES_SHARE = 0.5;

    /** For the queue of small requests, which take the most for their weight. */
    private static final int BYTES_PER_QUEUED_WORD = 16;

    private record Stall(Lane lane, int lengthS, double shareOfHeap) {}

    final VirtualThreads threads = new VirtualThreads();

    /** The length of what counts as a second. */
    final long tickMs;

    private final long patienceS;
    private final boolean canBeRepeated;
    private final Consumer<RunAbortedException> onSetback;
    private long queueBefore;
    private long starvedS;
    private long shortOfMemoryS;
    private long elapsedS;
    private @Nullable Throwable told;
    private volatile boolean hasAdded;
    private volatile boolean isBetterRepeated;

    Relief(long tickMs, Duration patience, boolean canBeRepeated, Consumer<RunAbortedException> onSetback) {
        this.tickMs = tickMs;
        this.patienceS = Math.max(1, patience.toSeconds());
        this.canBeRepeated = canBeRepeated;
        this.onSetback = onSetback;
    }

    /** Says whether memory ran out after this had added work, so that a run with more patience may do better. */
    boolean isBetterRepeated() {
        return isBetterRepeated;
    }

    /** Is called after each second in which the run went on. */
    void tick(Collection<Lane> fullLanes) {
        elapsedS++;
        addCarriers();
        widen(stallsAmong(fullLanes));
    }

    private void addCarriers() {
        long queue = threads.queueState();
        starvedS = queue != 0 && queue == queueBefore ? starvedS + 1 : 0;
        queueBefore = queue;
        boolean overdue = starvedS >= Math.max(patienceS, PATIENCE_WITHOUT_ROOM_S);
        if (starvedS == patienceS || overdue) {
            int more = Math.max(roomForCarriers(), overdue ? 1 : 0);
            if (more > 0) {
                hasAdded = true;
                starvedS = 0;
                threads.grow(more);
            }
        }
    }

    private static List<Stall> stallsAmong(Collection<Lane> fullLanes) {
        double heapWords = (double) Runtime.getRuntime().maxMemory() / BYTES_PER_QUEUED_WORD;
        List<Stall> stalls = new ArrayList<>();
        for (Lane lane : fullLanes) {
            int lengthS = lane.countStall();
            if (lengthS > 0) {
                stalls.add(new Stall(lane, lengthS, lane.queuedWords() / heapWords));
            }
        }
        stalls.sort(Comparator.comparingDouble(Stall::shareOfHeap));
        return stalls;
    }

    /** Doubles lanes, the smallest first, so that an endless sender can't use up the room that another needs. */
    private void widen(List<Stall> stalls) {
        boolean overdue = elapsedS % Math.max(patienceS, PATIENCE_WITHOUT_ROOM_S) == 0;
        double room = SMALL_LANES_SHARE;
        if (overdue && !stalls.isEmpty()) {
            System.gc();
            room = Math.max(room, LARGE_LANES_SHARE - shareInUse());
        }
        for (Stall stall : stalls) {
            room -= stall.shareOfHeap();
            if (room >= 0 && stall.lengthS() >= patienceS) {
                hasAdded = true;
                stall.lane().widenIfStalled();
            }
        }
    }

    /** Allocates nothing, like the next. */
    void hearOfLackOfMemory() {
        if (canBeRepeated && hasAdded) {
            isBetterRepeated = true;
        }
    }

    /** Is called after each second, and says whether to give up. */
    boolean hasRunOutOfGrace(boolean goesOn) {
        shortOfMemoryS = goesOn ? 0 : shortOfMemoryS + 1;
        return shortOfMemoryS >= GRACE_S;
    }

    /** If telling fails for lack of memory, the next call tries again. */
    void tellOfSetback(String place, Throwable cause) {
        if (!cause.equals(told)) {
            onSetback.accept(new RunAbortedException(place, cause));
            told = cause;
        }
    }

    /** No thread can be stopped while it computes. Those of an abandoned run get as long again to let go of their memory. */
    void awaitIdleThreads() throws InterruptedException {
        for (long s = 0; hasAdded && s < elapsedS && threads.isAnyRunning(); s++) {
            Thread.sleep(tickMs);
        }
    }

    /** At most doubles them, and expects each new one to take as much memory as the others do. */
    private int roomForCarriers() {
        int count = threads.carrierCount();
        if (shareInUse() > MOST_OF_THE_HEAP / 2) {
            System.gc();
        }
        return (int) Math.clamp(count * (MOST_OF_THE_HEAP / shareInUse() - 1), 0, count);
    }

    private static double shareInUse() {
        Runtime heap = Runtime.getRuntime();
        return (double) (heap.totalMemory() - heap.freeMemory()) / heap.maxMemory();
    }
}
