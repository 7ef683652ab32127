package idem.engine.channels;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts what the turns that are under way on a node have sent, published and started. A turn that can be suspended ends long before
 * that matters. Any other is stopped here, while the heap has room left and the cause is known. It is thread-safe.
 */
public final class Surges {
    /** A node stops a run anyway once three quarters of its heap are live. */
    private static final double MOST_OF_THE_HEAP = 0.6;

    /** What one turn has sent must also fit in the next checkpoint's image. */
    private static final int HEAP_PER_SENT_BYTE = 3;

    /** Most turns stay below this, and so never touch what the workers share. */
    private static final int STEP_BYTES = 256 << 10;

    private final long mostBytes;
    private final long mostSentBytes;
    private final AtomicLong bytes = new AtomicLong();

    public Surges(long heapBytes) {
        mostBytes = (long) (MOST_OF_THE_HEAP * (double) heapBytes);
        mostSentBytes = heapBytes / HEAP_PER_SENT_BYTE;
    }

    /** Like any lack of memory, it is seen by no handler of the program's, and another placement may avoid it. */
    public static final class Overflow extends OutOfMemoryError {
        private Overflow() {
            super(
                    "too much is sent, published or given to tasks by code that can't be held back, such as a stream's lambda, a constructor or"
                            + " nextSender; do that from a for loop in a request, or give nodes a larger heap");
        }
    }

    /** The count of one shard's turns. */
    public final class Surge {
        private long countedBytes;
        private long freshBytes;
        private long sentBytes;

        void addSent(long moreBytes) {
            add(moreBytes);
            sentBytes += moreBytes;
            if (sentBytes > mostSentBytes) {
                throw new Overflow();
            }
        }

        public void add(long moreBytes) {
            freshBytes += moreBytes;
            if (freshBytes >= STEP_BYTES) {
                long allBytes = bytes.addAndGet(freshBytes);
                countedBytes += freshBytes;
                freshBytes = 0;
                if (allBytes > mostBytes) {
                    throw new Overflow();
                }
            }
        }

        /** Says whether the turn should look at the clock, however few iterations it has had. */
        public boolean isLarge() {
            return countedBytes > 0;
        }

        /** Hears that the program's code has stopped, so that it can be held back. */
        public void end() {
            sentBytes = 0;
            freshBytes = 0;
            if (countedBytes > 0) {
                bytes.addAndGet(-countedBytes);
                countedBytes = 0;
            }
        }
    }
}
