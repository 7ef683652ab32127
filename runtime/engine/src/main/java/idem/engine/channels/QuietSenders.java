package idem.engine.channels;

import static java.util.Objects.requireNonNull;

import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The marks that have come for one merge by {@link MarkChannels}. A sender is <em>quiet</em> from when such a mark finds its inbox empty
 * until words come there. Meanwhile it is out of the {@link MergeTree}, and a mark changes one number here.
 *
 * <p>A merge that waits for quiet senders watches one of those that lag. When that one moves, it watches the next, and it is woken only
 * once there is none. So a round costs a look at each sender's number, in whatever order their marks come.
 */
final class QuietSenders {
    private static final int NONE = -1;

    final int receiver;

    /** The merge that was marked next, when this one last was. */
    @Nullable
    QuietSenders successor;

    /** Two numbers for each rank, side by side so that a mark touches one cache line: its last key, and its sender's id, inverted if it is quiet. */
    private final long[] rows;

    /** By rank: the position in the sender's own channel from which that key holds. */
    private final long[] positions;

    private @Nullable MergeTree tree;

    /** No quiet sender stands before this key and rank, which may be out of date. */
    private long floorKey = Long.MAX_VALUE;

    private int floorRank = Integer.MAX_VALUE;

    /** The key and rank that the merge could serve or wait for next, but for quiet senders. */
    private long wantedKey;

    private int wantedRank;
    private int watchedRank;

    /** The inbox that the merge was told to wait for, while it waits for quiet senders. */
    private @Nullable Inbox awaited;

    QuietSenders(int receiver, int senderCount) {
        this.receiver = receiver;
        rows = new long[2 * senderCount];
        positions = new long[senderCount];
        Arrays.fill(rows, Long.MIN_VALUE);
    }

    void attachTo(MergeTree merged) {
        tree = merged;
        for (int rank = 0; rank < positions.length; rank++) {
            rows[2 * rank + 1] = merged.inboxes[rank].sender;
        }
        merged.quiet = this;
    }

    int rankOf(int sender, int guess) {
        if (guess < rows.length / 2 && senderAt(guess) == sender) {
            return guess;
        }
        int low = 0;
        for (int high = positions.length - 1; low < high; ) {
            int middle = (low + high) >>> 1;
            if (senderAt(middle) < sender) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    boolean isQuiet(int rank) {
        return rows[2 * rank + 1] < 0;
    }

    void mark(int rank, long key) {
        rows[2 * rank] = key;
        if (!isQuiet(rank)) {
            markInTree(rank);
        } else if (rank == watchedRank && awaited != null && !findLaggard()) {
            wake();
        }
    }

    /** Hears that a sender's next marks hold only once its own channel has reached a position. */
    void holdFrom(int rank, long position) {
        if (isQuiet(rank)) {
            rouse(rank);
        }
        positions[rank] = position;
    }

    /** Hears that words have come from a quiet sender. */
    void hear(Inbox inbox) {
        rouse(rankOf((int) inbox.sender, 0));
    }

    /** Gives an inbox that is in the tree its sender's mark, if that holds and nothing is queued. */
    void raise(int rank, Inbox inbox) {
        if (inbox.isEmpty() && inbox.received >= positions[rank]) {
            inbox.lastKey = Math.max(inbox.lastKey, keyAt(rank));
        }
    }

    /**
     * Returns the empty inbox of a quiet sender that stands before a key and rank, or null if none does. Whoever waits for that inbox is
     * woken once that may have changed.
     */
    @Nullable
    Inbox awaitBefore(long key, int rank) {
        wantedKey = key;
        wantedRank = rank;
        boolean lags = isBefore(floorKey, floorRank, key, rank) && findLaggard();
        // Whoever only asks what the merge waits for must not change the inbox that wakes it.
        awaited = !lags ? null : awaited != null ? awaited : tree().inboxes[watchedRank];
        return awaited;
    }

    /** Returns the entrant before which no quiet sender stands. It is above the last that {@link #awaitBefore} let pass. */
    long floor() {
        return floorRank == Integer.MAX_VALUE ? Long.MAX_VALUE : tree().entrant(floorKey, floorRank);
    }

    /** Returns the rank of the quiet sender that stands first. There must be one. */
    int first() {
        int first = NONE;
        for (int rank = 0; rank < positions.length; rank++) {
            if (isQuiet(rank) && (first == NONE || keyAt(rank) < keyAt(first))) {
                first = rank;
            }
        }
        return first;
    }

    /** A restored sender is in the tree until its next mark. */
    void write(ImageWriter out) {
        out.writeInt(receiver);
        out.writeInt(positions.length);
        for (int rank = 0; rank < positions.length; rank++) {
            out.writeLong(keyAt(rank) - (rank == 0 ? 0 : keyAt(rank - 1)));
            out.writeLong(positions[rank]);
        }
    }

    static QuietSenders read(ImageReader in) {
        var quiet = new QuietSenders(in.readInt(), in.readInt());
        for (int rank = 0; rank < quiet.positions.length; rank++) {
            quiet.rows[2 * rank] = in.readLong() + (rank == 0 ? 0 : quiet.keyAt(rank - 1));
            quiet.positions[rank] = in.readLong();
        }
        return quiet;
    }

    private static boolean isBefore(long key, int rank, long otherKey, int otherRank) {
        return key < otherKey || (key == otherKey && rank < otherRank);
    }

    private long keyAt(int rank) {
        return rows[2 * rank];
    }

    private long senderAt(int rank) {
        return Math.max(rows[2 * rank + 1], ~rows[2 * rank + 1]);
    }

    private void markInTree(int rank) {
        Inbox inbox = tree().inboxes[rank];
        if (inbox.isEmpty() && inbox.received == positions[rank]) {
            rows[2 * rank + 1] = ~inbox.sender;
            inbox.quietAmong = this;
            tree().withdraw(rank);
            lowerFloorTo(rank);
        }
        inbox.wakeWaiter();
    }

    private void rouse(int rank) {
        Inbox inbox = tree().inboxes[rank];
        rows[2 * rank + 1] = inbox.sender;
        inbox.quietAmong = null;
        inbox.lastKey = Math.max(inbox.lastKey, keyAt(rank));
        tree().readmitAt(keyAt(rank), rank);
        wake();
    }

    /** Watches the next quiet sender that stands before what is wanted, and says whether there is one. If not, the floor is exact. */
    private boolean findLaggard() {
        int first = NONE;
        for (int left = positions.length, rank = watchedRank;
                left > 0;
                left--, rank = rank + 1 < positions.length ? rank + 1 : 0) {
            if (isQuiet(rank)) {
                if (isBefore(keyAt(rank), rank, wantedKey, wantedRank)) {
                    watchedRank = rank;
                    return true;
                }
                first = first == NONE || isBefore(keyAt(rank), rank, keyAt(first), first) ? rank : first;
            }
        }
        floorKey = first == NONE ? Long.MAX_VALUE : keyAt(first);
        floorRank = first == NONE ? Integer.MAX_VALUE : first;
        return false;
    }

    private void lowerFloorTo(int rank) {
        if (isBefore(keyAt(rank), rank, floorKey, floorRank)) {
            floorKey = keyAt(rank);
            floorRank = rank;
        }
    }

    private void wake() {
        if (awaited != null) {
            awaited.wakeWaiter();
            awaited = null;
        }
    }

    private MergeTree tree() {
        return requireNonNull(tree);
    }
}
