package idem.reference;

import idem.api.spi.Misuse;
import idem.verifier.outcome.Wait;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The requests from one sender to one receiver, in the order sent. Neither side blocks in here: it leaves a callback,
 * which is run once, when there is reason to look again.
 */
final class Lane {
    final long sender;

    /** Null if the lane stands for nobody, and so stays empty. */
    private final @Nullable String senderName;

    private final Queue<Request> queue = new ArrayDeque<>(2);
    private long queuedWords;
    private long limitWords;
    private long lastKey = Long.MIN_VALUE;
    private int stalledS;
    private boolean closed;
    private boolean discarding;
    private @Nullable Runnable onNews;
    private @Nullable Runnable onRoom;

    Lane(long sender, @Nullable String senderName, long limitWords) {
        this.sender = sender;
        this.senderName = senderName;
        this.limitWords = limitWords;
    }

    /** Returns true if the lane is now full, in which case the sender must wait for {@code whenRoom}. */
    synchronized boolean add(Request request, boolean keyed, String receiver, Runnable whenRoom) {
        if (keyed) {
            advance(request.key(), receiver);
        }
        if (discarding) {
            return false;
        }
        queue.add(request);
        queuedWords += request.weightWords();
        tellReceiver();
        onRoom = queuedWords > limitWords ? whenRoom : null;
        return onRoom != null;
    }

    synchronized void mark(long key, String receiver) {
        advance(key, receiver);
        tellReceiver();
    }

    synchronized void close(String receiver) {
        advance(lastKey, receiver);
        closed = true;
        tellReceiver();
    }

    /** Takes the next request, or returns null and will run {@code whenNews} after the next request, mark or close. */
    synchronized @Nullable Request poll(Runnable whenNews) {
        Request request = queue.poll();
        if (request == null) {
            onNews = whenNews;
            return null;
        }
        queuedWords -= request.weightWords();
        stalledS = 0;
        if (queuedWords <= limitWords / 2) {
            tellSender();
        }
        return request;
    }

    /** The lowest key that can still come out of this lane. */
    synchronized long frontKey() {
        return queue.isEmpty() ? lastKey : queue.element().key();
    }

    synchronized boolean isEmpty() {
        return queue.isEmpty();
    }

    /** Says whether its receiver can do nothing until there is news. */
    synchronized boolean isAwaited() {
        return onNews != null;
    }

    synchronized boolean isExhausted() {
        return closed && queue.isEmpty();
    }

    synchronized long limitWords() {
        return limitWords;
    }

    synchronized void widen() {
        limitWords = 2 * queuedWords;
        tellSender();
    }

    /** Is called each second, and says for how many the sender has waited while nothing was taken. */
    synchronized int countStall() {
        stalledS = onRoom == null ? 0 : stalledS + 1;
        return stalledS;
    }

    synchronized long queuedWords() {
        return queuedWords;
    }

    /** Widens it unless the receiver has taken something since {@link #countStall}. */
    synchronized void widenIfStalled() {
        if (stalledS > 0 && onRoom != null) {
            stalledS = 0;
            widen();
        }
    }

    /** Drops all requests from now on, because the receiver will serve no more. */
    synchronized void discard() {
        discarding = true;
        queue.clear();
        tellSender();
    }

    String describeWait() {
        return senderName == null ? Wait.nobody() : Wait.requestFrom(senderName);
    }

    private void advance(long key, String receiver) {
        if (closed) {
            throw Misuse.alreadyClosed(receiver);
        }
        if (key < lastKey) {
            throw Misuse.keyDecreased(receiver, lastKey, key);
        }
        lastKey = key;
    }

    private void tellReceiver() {
        if (onNews != null) {
            onNews.run();
            onNews = null;
        }
    }

    private void tellSender() {
        if (onRoom != null) {
            onRoom.run();
            onRoom = null;
        }
    }
}
