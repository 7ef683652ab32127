package idem.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.math.BigInteger;
import java.util.stream.IntStream;

/** Reads numbers straight from bytes, with the JDK's results but none of its leniency, such as hex or a final "d". */
final class Numerals {
    /** What {@link #whole} gives for anything but a few digits, perhaps after a minus. */
    static final long NOT_PLAIN = Long.MIN_VALUE;

    /** The powers of ten that a double holds exactly. */
    private static final double[] POWERS_OF_TEN = {
        1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15
    };

    private static final int DIGITS_EXACT_IN_A_DOUBLE = 15;
    private static final int DIGITS_EXACT_IN_A_LONG = 18;
    private static final int MAX_TABULATED_POWER = 64;

    private Numerals() {}

    static long whole(byte[] bytes, int start, int end) {
        int first = bytes[start] == '-' ? start + 1 : start;
        if (first >= end || end - first > DIGITS_EXACT_IN_A_LONG) {
            return NOT_PLAIN;
        }
        long value = 0;
        for (int at = first; at < end; at++) {
            if (!isDigit(bytes[at])) {
                return NOT_PLAIN;
            }
            value = 10 * value + (bytes[at] - '0');
        }
        return first > start ? -value : value;
    }

    /** Reads a decimal, or returns NaN if it is malformed. The byte at {@code end} must be neither a digit nor a sign. */
    static double decimal(byte[] bytes, int start, int end, byte mark) {
        int first = isSign(bytes[start]) ? start + 1 : start;
        int at = first;
        long significand = 0;
        while (isDigit(bytes[at])) {
            significand = 10 * significand + (bytes[at++] - '0');
        }
        int digits = at - first;
        int places = 0;
        if (at < end && bytes[at] == mark) {
            int fraction = ++at;
            while (isDigit(bytes[at])) {
                significand = 10 * significand + (bytes[at++] - '0');
            }
            places = at - fraction;
            digits += places;
        }
        if (digits == 0 || at > end || (at < end && !isExponent(bytes, at, end))) {
            return Double.NaN;
        }
        double value;
        if (at == end && digits <= DIGITS_EXACT_IN_A_DOUBLE) {
            // Both operands are exact, so the one rounding of the division gives the nearest double (Clinger, 1990).
            value = significand / POWERS_OF_TEN[places];
        } else {
            boolean fits = digits <= DIGITS_EXACT_IN_A_LONG
                    || digits - leadingZeros(bytes, first, at) <= DIGITS_EXACT_IN_A_LONG;
            value = fits ? nearest(significand, exponent(bytes, at, end) - places) : Double.NaN;
            if (Double.isNaN(value)) {
                value = Double.parseDouble(new String(bytes, first, end - first, ISO_8859_1).replace(',', '.'));
            }
        }
        return bytes[start] == '-' ? -value : value;
    }

    /**
     * {@return the double nearest to significand times ten to the power, or NaN in the few cases that 64 bits of the
     * power don't decide} This is the first step of Eisel and Lemire's method.
     */
    private static double nearest(long significand, long power) {
        if (significand == 0 || Math.abs(power) > MAX_TABULATED_POWER) {
            return Double.NaN;
        }
        int shift = Long.numberOfLeadingZeros(significand);
        long factor = Powers.LEADING_BITS[(int) power + MAX_TABULATED_POWER];
        long high = Math.unsignedMultiplyHigh(significand << shift, factor);
        int top = (int) (high >>> 63);
        long doubled = high >>> (top + 9);
        // The true product is a little larger. That could carry into the bits that are kept, or break a tie.
        if ((high & 0x1ff) == 0x1ff || ((high & 0x1ff) == 0 && (doubled & 3) == 1)) {
            return Double.NaN;
        }
        long binaryPower = (217_706 * power) >> 16;
        // The significand's leading bit adds one to the exponent's field, and so does a carry from rounding.
        long exponentField = binaryPower + 62 + top - shift + Double.MAX_EXPONENT;
        return Double.longBitsToDouble((exponentField << 52) + ((doubled + 1) >>> 1));
    }

    /** The first 64 bits of each power of ten, rounded down. They are worked out only for a file that needs them. */
    private static final class Powers {
        static final long[] LEADING_BITS = IntStream.rangeClosed(-MAX_TABULATED_POWER, MAX_TABULATED_POWER)
                .mapToObj(power -> power >= 0
                        ? BigInteger.TEN.pow(power).shiftLeft(Long.SIZE)
                        : BigInteger.ONE.shiftLeft(512).divide(BigInteger.TEN.pow(-power)))
                .mapToLong(scaled ->
                        scaled.shiftRight(scaled.bitLength() - Long.SIZE).longValue())
                .toArray();
    }

    private static int leadingZeros(byte[] bytes, int start, int end) {
        int zeros = 0;
        for (int at = start; at < end && (bytes[at] == '0' || !isDigit(bytes[at])); at++) {
            zeros += bytes[at] == '0' ? 1 : 0;
        }
        return zeros;
    }

    private static long exponent(byte[] bytes, int start, int end) {
        if (start == end) {
            return 0;
        }
        long power = whole(bytes, bytes[start + 1] == '+' ? start + 2 : start + 1, end);
        return power == NOT_PLAIN ? Long.MAX_VALUE : power;
    }

    private static boolean isExponent(byte[] bytes, int start, int end) {
        int firstDigit = start + 1 < end && isSign(bytes[start + 1]) ? start + 2 : start + 1;
        int at = firstDigit;
        while (at < end && isDigit(bytes[at])) {
            at++;
        }
        return (bytes[start] == 'e' || bytes[start] == 'E') && at > firstDigit && at == end;
    }

    private static boolean isSign(byte b) {
        return b == '-' || b == '+';
    }

    private static boolean isDigit(byte b) {
        return b >= '0' && b <= '9';
    }
}
