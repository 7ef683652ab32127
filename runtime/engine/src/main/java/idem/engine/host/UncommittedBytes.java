package idem.engine.host;

import idem.engine.links.Pages;
import idem.engine.protocol.Direction;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The memory that a run holds on one node until an epoch commits. Queues and unstored images come out of the same limit,
 * but never take all of it: only running the objects empties a queue. So does whatever the node's other
 * runs hold, and each run is left a little, since another may wait for its commit for long. It is thread-safe.
 *
 * <p>At the limit, objects stop until a checkpoint commits and frees the logs. A run that has little state and a large heap to itself
 * gets <em>extra</em> room for them, since a checkpoint costs about the same however much it frees. See journal/room-for-logs.md.
 */
final class UncommittedBytes {
    /** This part of the limit is always left for what a commit frees. */
    private static final int LEAST_DIVISOR = 4;

    /** Images may take as much as this part on top of it, or else be one at a time. */
    private static final int IMAGES_DIVISOR = 4;

    /** Beyond this part, queues take room from what a commit frees. */
    private static final int QUEUES_DIVISOR = 4;

    /** What queues and images have lately taken fades by this part at each commit. */
    private static final int FADING_DIVISOR = 8;

    /** A shard that still waits after so many commits has seen others take all the room that one of them made. */
    private static final int OVERDUE_COMMITS = 2;

    private static final long NEVER = Long.MAX_VALUE;

    private final long limitBytes;
    private final Pages pages;
    private final LongSupplier trailingBytes;
    private final AtomicLong heldBytes = new AtomicLong();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final AtomicLong imageBytes = new AtomicLong();

    /** The part of those that is only expected. */
    private final AtomicLong claimedBytes = new AtomicLong();

    /** The most that queues and images have lately taken. Once they take it again, it is too late to make room. */
    private final AtomicLong reservedBytes = new AtomicLong();

    /** The shards whose objects wait for room, in the order in which they began to. */
    private final SequencedSet<Share> waiting = new LinkedHashSet<>();

    private volatile UncommittedBudget node = new UncommittedBudget();
    private volatile long extraBytes;
    private volatile long firstDueAt = NEVER;
    private volatile long commits;
    private int committed;
    private volatile boolean ended;

    /** One shard's part. Only the thread that runs the shard may use it. */
    final class Share {
        private long held;
        private long queued;
        private long image;
        private long claimed;

        /** The count of commits at which it is overdue, if it waits. */
        private long dueAt = NEVER;

        void set(long newHeldBytes, long newQueuedBytes, long newImageBytes) {
            held = change(heldBytes, held, newHeldBytes);
            queued = change(queuedBytes, queued, newQueuedBytes);
            image = change(imageBytes, image, newImageBytes);
            claimed = change(claimedBytes, claimed, 0);
            reserve();
        }

        /** Says whether the shard may take an image of about this size now, and if so counts it until the next {@link #set}. */
        boolean claimImage(long bytes) {
            synchronized (UncommittedBytes.this) {
                long othersBytes = imageBytes.get() - image + trailingBytes.getAsLong();
                if (othersBytes > 0 && othersBytes + bytes > limitBytes / IMAGES_DIVISOR / node.count()) {
                    return false;
                }
                image = change(imageBytes, image, bytes);
                claimed = change(claimedBytes, claimed, bytes);
                reserve();
                return true;
            }
        }

        /**
         * Says whether the shard's objects must wait, for a commit or for those of an overdue shard. The shard that has
         * filled the backlog is the first to see a commit empty it, and could otherwise fill it again every time.
         */
        boolean lacksRoom() {
            long first = firstDueAt;
            return isFull() || (first <= commits && first < dueAt);
        }

        /** Takes a place among the shards that wait for room, unless it has one. */
        void startWaiting() {
            if (dueAt == NEVER) {
                synchronized (UncommittedBytes.this) {
                    waiting.add(this);
                    dueAt = commits + OVERDUE_COMMITS;
                    firstDueAt = waiting.getFirst().dueAt;
                }
            }
        }

        void stopWaiting() {
            if (dueAt != NEVER) {
                synchronized (UncommittedBytes.this) {
                    waiting.remove(this);
                    dueAt = NEVER;
                    firstDueAt = waiting.isEmpty() ? NEVER : waiting.getFirst().dueAt;
                }
            }
        }

        private static long change(AtomicLong total, long from, long to) {
            if (to != from) {
                total.addAndGet(to - from);
            }
            return to;
        }
    }

    /** @param trailingBytes of images that count as stored, but are still being copied */
    UncommittedBytes(long limitBytes, Pages pages, LongSupplier trailingBytes) {
        this.limitBytes = limitBytes;
        this.pages = pages;
        this.trailingBytes = trailingBytes;
    }

    void join(UncommittedBudget others) {
        node = others;
        others.add(this);
    }

    /** Returns how much more the queues may take before replays must keep to their credit. */
    long spareQueueBytes() {
        return Math.max(0, limitBytes / QUEUES_DIVISOR / node.count() - queuedBytes.get());
    }

    /** The limit is a quarter of the heap. Logs get what the state leaves of a further third, and at most a fifth. */
    void grantExtra(long stateBytes) {
        long spareBytes = limitBytes / 3 * 4 - stateBytes;
        extraBytes = node.count() == 1 ? Math.clamp(spareBytes, 0, limitBytes / 5 * 4) : 0;
    }

    void withdrawExtra() {
        extraBytes = 0;
    }

    /** Says whether it holds more than it could without the extra room. */
    boolean usesExtra() {
        return extraBytes > 0 && heldBytes() > usualRoomBytes();
    }

    void leave() {
        node.remove(this);
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // The host calls it under its lock.
    void see(Direction.Standing next) {
        ended = next.ended();
        if (next.committed() != committed) {
            committed = next.committed();
            commits++;
            reservedBytes.updateAndGet(bytes -> Math.min(limitBytes, bytes - bytes / FADING_DIVISOR));
            reserve();
        }
    }

    long heldBytes() {
        return heldBytes.get();
    }

    /** Counts all that the node would get back if it only committed, and ran no objects. */
    long passingBytes() {
        return heldBytes() + imageBytes.get() - claimedBytes.get() + trailingBytes.getAsLong();
    }

    /** Counts what other runs can't have. */
    long takenBytes() {
        return passingBytes() + queuedBytes.get() + pages.spareBytes();
    }

    /** Says whether queues, images and other runs have lately needed more than half of the limit, and more than {@code leastBytes}. */
    boolean isSqueezed(long leastBytes) {
        return reservedBytes.get() + node.bytesBesides(this) > Math.max(limitBytes / 2, leastBytes);
    }

    /** Says whether an epoch should commit soon. */
    boolean isHalfFull() {
        // Where there is little room, commits would otherwise come twice as often as they must.
        long roomBytes = usualRoomBytes();
        // A shard that must stop before its queues are short stores them all, so some of the extra is left for that
        // wait.
        return heldBytes() - extraBytes / 4 * 3 > Math.min(limitBytes / 2, roomBytes - roomBytes / 4);
    }

    /** Says whether objects must wait for a commit. */
    boolean isFull() {
        // No epoch commits after the end, and a shard restored then must still run to find what its objects await.
        return heldBytes() > roomBytes() && !ended;
    }

    private long roomBytes() {
        return usualRoomBytes() + extraBytes;
    }

    private long usualRoomBytes() {
        long sharedBytes = limitBytes + limitBytes / IMAGES_DIVISOR;
        // Logs take room by the page. With less than one, a single batch could use up all that a commit had freed.
        long leastBytes =
                Math.max(limitBytes / LEAST_DIVISOR / node.count(), Math.min(limitBytes, Pages.LARGEST_BYTES));
        return Math.clamp(sharedBytes - reservedBytes.get() - node.bytesBesides(this), leastBytes, limitBytes);
    }

    private void reserve() {
        long bytes = queuedBytes.get() + imageBytes.get() + trailingBytes.getAsLong();
        if (bytes > reservedBytes.get()) {
            reservedBytes.accumulateAndGet(bytes, Math::max);
        }
        pages.keepAtMost(roomBytes() - heldBytes());
    }
}
