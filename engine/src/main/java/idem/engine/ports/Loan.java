package idem.engine.ports;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Some bytes of an array that its owner would like to use again. They stay as they are until the loan is given back, from any
 * thread and at most once. Never giving it back is safe: the owner then leaves the array to the garbage collector.
 */
public final class Loan {
    private final byte[] array;
    private final int start;
    private final int length;

    /** How many loans of the array are out. Null if nobody wants it back. */
    private final @Nullable AtomicInteger outstanding;

    public Loan(byte[] array, int start, int length, @Nullable AtomicInteger outstanding) {
        this.array = array;
        this.start = start;
        this.length = length;
        this.outstanding = outstanding;
        if (outstanding != null) {
            outstanding.incrementAndGet();
        }
    }

    /** Lends the rest of an array that will never change. */
    public static Loan of(byte[] array, int start) {
        return new Loan(array, start, array.length - start, null);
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

    /** Lends some of these bytes on, as a loan that is given back by itself. {@code from} is an index in the array. */
    public Loan part(int from, int count) {
        return new Loan(array, from, count, outstanding);
    }

    public void giveBack() {
        if (outstanding != null) {
            outstanding.decrementAndGet();
        }
    }

    /** Gives the loan back, and returns a new array that holds {@code head} and then its bytes. */
    public byte[] copyAfter(byte[] head) {
        byte[] whole = Arrays.copyOf(head, Math.addExact(head.length, length));
        System.arraycopy(array, start, whole, head.length, length);
        giveBack();
        return whole;
    }
}
