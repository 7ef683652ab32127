package idem.engine.reuse;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The part of a node's heap that one host may spend on tapes and remembered replies, which only save time. Once it is <em>withdrawn</em>, the
 * host records no tapes, looks up no replies and remembers no large ones. It is thread-safe, and allocates only for a new {@link Share}.
 */
public final class CacheRoom {
    /** With less than this part of the room in use, doing without it would not help a heap that is full. */
    private static final int PARTS_TO_NOTICE = 16;

    private final long limitBytes;
    private final AtomicLong heldBytes = new AtomicLong();
    private final AtomicInteger readers = new AtomicInteger();
    private volatile boolean hasMattered;
    private volatile boolean isWithdrawn;

    CacheRoom(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Says whether the run might fit without it, though it has filled the heap with it. */
    public boolean hasMattered() {
        return hasMattered && !isWithdrawn;
    }

    public void withdraw() {
        isWithdrawn = true;
    }

    public boolean isWithdrawn() {
        return isWithdrawn;
    }

    /** Says whether enough is held to be worth dropping. */
    public boolean isWorthClearing() {
        return isNotable(heldBytes.get());
    }

    /** Hears of memory that a run from scratch might not need just now, and that can't be counted until it is free. */
    public void noteUse() {
        hasMattered = true;
    }

    /** Says whether so many bytes may be taken for a moment. */
    public boolean lends(long bytes) {
        if (!isNotable(bytes)) {
            return true;
        }
        noteUse();
        return !isWithdrawn;
    }

    private boolean isNotable(long bytes) {
        return bytes > limitBytes / PARTS_TO_NOTICE;
    }

    /** What one shard has of the room. Only that shard's thread calls it. */
    public final class Share {
        private long ownBytes;
        private int ownReaders;

        /** Takes so many bytes, unless more than a {@code part} of the room would then be held. */
        public boolean takes(long bytes, double part) {
            if (isWithdrawn || (double) (heldBytes.get() + bytes) > part * (double) limitBytes) {
                return false;
            }
            ownBytes += bytes;
            if (isNotable(heldBytes.addAndGet(bytes))) {
                noteUse();
            }
            return true;
        }

        public void giveBack(long bytes) {
            ownBytes -= bytes;
            heldBytes.addAndGet(-bytes);
        }

        public void addReader() {
            ownReaders++;
            readers.incrementAndGet();
        }

        /** Returns what each reader of a tape may fetch ahead. */
        public long bytesPerReader() {
            return limitBytes / Math.max(1, readers.get());
        }

        /** Gives everything back. It may be called again. */
        public void close() {
            giveBack(ownBytes);
            readers.addAndGet(-ownReaders);
            ownReaders = 0;
        }
    }
}
