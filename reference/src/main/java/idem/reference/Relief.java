package idem.reference;

import java.time.Duration;
import java.util.function.Consumer;

/**
 * Adds carriers for the objects of a run that get no turn, since others only compute. Work that is slow looks the same as
 * work that never ends, so it adds no more than the heap seems to have room for.
 */
final class Relief {
    /** Endless objects would never make room, so after this long one carrier is added whatever the heap holds. */
    private static final long PATIENCE_WITHOUT_ROOM_S = 60;

    /** How long a run goes on after it has run out of memory, in case what failed was not needed. */
    private static final long GRACE_S = 10;

    /** What share of the heap the work that is under way may be expected to take. */
    private static final double MOST_OF_THE_HEAP = 0.75;

    final VirtualThreads threads = new VirtualThreads();

    private final long patienceS;
    private final Consumer<RunAbortedException> onOverflow;
    private long queueBefore;
    private long starvedS;
    private long shortOfMemoryS;
    private long elapsedS;
    private boolean hasToldOfOverflow;
    private boolean hasAddedCarriers;

    Relief(Duration patience, Consumer<RunAbortedException> onOverflow) {
        this.patienceS = Math.max(1, patience.toSeconds());
        this.onOverflow = onOverflow;
    }

    boolean hasAddedCarriers() {
        return hasAddedCarriers;
    }

    /** Is called after each second in which the run went on. */
    void tick() {
        elapsedS++;
        long queue = threads.queueState();
        starvedS = queue != 0 && queue == queueBefore ? starvedS + 1 : 0;
        queueBefore = queue;
        boolean overdue = starvedS >= Math.max(patienceS, PATIENCE_WITHOUT_ROOM_S);
        if (starvedS == patienceS || overdue) {
            int more = Math.max(roomForCarriers(), overdue ? 1 : 0);
            if (more > 0) {
                hasAddedCarriers = true;
                starvedS = 0;
                threads.grow(more);
            }
        }
    }

    /** Takes the place of {@link #tick} once memory has run out, and says whether to give up. It allocates nothing. */
    boolean hasWaitedForMemory() {
        return ++shortOfMemoryS >= GRACE_S;
    }

    void tellOfOverflow(String place, Throwable cause) {
        if (!hasToldOfOverflow) {
            hasToldOfOverflow = true;
            onOverflow.accept(new RunAbortedException(place, cause));
        }
    }

    /** No thread can be stopped while it computes. Those of an abandoned run get as long again to let go of their memory. */
    void awaitIdleThreads() throws InterruptedException {
        for (long s = 0; hasAddedCarriers && s < elapsedS && threads.isAnyRunning(); s++) {
            Thread.sleep(1_000);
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
