package idem.engine.ports;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Some bytes of an array that its owner would like to use again. They stay as they are until they are released, from any
 * thread and at most once. Never releasing them is safe: the owner then leaves the array to the garbage collector.
 */
public final class SharedBytes {
    private final byte[] array;
    private final int start;
    private final int length;

    /** Counts the shares of the array that have not been released. Null if nobody wants it back. */
    private final @Nullable AtomicInteger readers;

    public SharedBytes(byte[] array, int start, int length, @Nullable AtomicInteger readers) {
        this.array = array;
        this.start = start;
        this.length = length;
        this.readers = readers;
        if (readers != null) {
            readers.incrementAndGet();
        }
    }

    /** Shares the rest of an array that will never change. */
    public static SharedBytes of(byte[] array, int start) {
        return new SharedBytes(array, start, array.length - start, null);
    }

    public byte[] array() {
        return array;
    }

    public int start() {
        return start;
    }

    public int length() {
        return length;
    }

    /** Says whether the array has an owner, who keeps it whether or not it is shared. */
    public boolean hasOwner() {
        return readers != null;
    }

    /**
     * Shares some of these bytes again, to be released by themselves. {@code from} is an index in the array. If that has no
     * owner they are copied, so that they don't keep the rest alive.
     */
    public SharedBytes part(int from, int count) {
        return hasOwner()
                ? new SharedBytes(array, from, count, readers)
                : of(Arrays.copyOfRange(array, from, from + count), 0);
    }

    public void release() {
        if (readers != null) {
            readers.decrementAndGet();
        }
    }

    /** Releases the bytes, and returns a new array that holds {@code head} and then a copy of them. */
    public byte[] copyAfter(byte[] head) {
        byte[] whole = Arrays.copyOf(head, Math.addExact(head.length, length));
        System.arraycopy(array, start, whole, head.length, length);
        release();
        return whole;
    }
}
