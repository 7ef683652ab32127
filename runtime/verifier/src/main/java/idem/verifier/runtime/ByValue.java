package idem.verifier.runtime;

import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Replacements, by the same names, for methods of the JDK whose answer depends on whether two equal values are one object.
 * Caches, requests and restores all change that: see {@link Identities}.
 */
public final class ByValue {
    /** The JDK asks a comparator only about two that are not one object, and it need not call such a pair equal. */
    private record UnlessSame<T>(Comparator<? super T> order) implements Comparator<T> {
        UnlessSame {
            Objects.requireNonNull(order);
        }

        @Override
        public int compare(T left, T right) {
            return ByValue.compare(left, right, order);
        }
    }

    private ByValue() {}

    public static <T> int compare(T left, T right, Comparator<? super T> order) {
        return Identities.same(left, right) ? 0 : order.compare(left, right);
    }

    public static <T> int compare(T[] left, T[] right, Comparator<? super T> order) {
        return Arrays.compare(left, right, new UnlessSame<>(order));
    }

    public static <T> int compare(
            T[] left, int leftFrom, int leftTo, T[] right, int rightFrom, int rightTo, Comparator<? super T> order) {
        return Arrays.compare(left, leftFrom, leftTo, right, rightFrom, rightTo, new UnlessSame<>(order));
    }

    public static <T> int mismatch(T[] left, T[] right, Comparator<? super T> order) {
        return Arrays.mismatch(left, right, new UnlessSame<>(order));
    }

    public static <T> int mismatch(
            T[] left, int leftFrom, int leftTo, T[] right, int rightFrom, int rightTo, Comparator<? super T> order) {
        return Arrays.mismatch(left, leftFrom, leftTo, right, rightFrom, rightTo, new UnlessSame<>(order));
    }

    public static <T> @Nullable T getAndUpdate(AtomicReference<T> reference, UnaryOperator<T> function) {
        while (true) {
            T before = reference.get();
            if (compareAndSet(reference, before, function.apply(before))) {
                return before;
            }
        }
    }

    public static <T> @Nullable T updateAndGet(AtomicReference<T> reference, UnaryOperator<T> function) {
        var _ = getAndUpdate(reference, function);
        return reference.get();
    }

    public static <T> @Nullable T getAndAccumulate(
            AtomicReference<T> reference, T operand, BinaryOperator<T> function) {
        return getAndUpdate(reference, before -> function.apply(before, operand));
    }

    public static <T> @Nullable T accumulateAndGet(
            AtomicReference<T> reference, T operand, BinaryOperator<T> function) {
        return updateAndGet(reference, before -> function.apply(before, operand));
    }

    /** A zoned time prints its zone unless that is the same object as its offset. */
    public static ZonedDateTime ofStrict(LocalDateTime time, ZoneOffset offset, ZoneId zone) {
        return ZonedDateTime.ofStrict(time, offset, Identities.same(zone, offset) ? offset : zone);
    }

    public static ZonedDateTime ofInstant(LocalDateTime time, ZoneOffset offset, ZoneId zone) {
        return ZonedDateTime.ofInstant(time, offset, Identities.same(zone, offset) ? offset : zone);
    }

    public static ZonedDateTime atZoneSameInstant(OffsetDateTime time, ZoneId zone) {
        return ofInstant(time.toLocalDateTime(), time.getOffset(), zone);
    }

    public static <T> boolean compareAndSet(AtomicReference<T> reference, @Nullable T expected, T value) {
        boolean unchanged = Identities.same(reference.get(), expected);
        if (unchanged) {
            reference.set(value);
        }
        return unchanged;
    }
}
