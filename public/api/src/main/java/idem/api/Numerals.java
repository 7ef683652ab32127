package idem.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/** Reads numbers straight from bytes, with the JDK's results but none of its leniency, such as hex or a final "d". */
final class Numerals {
    /** The powers of ten that a double holds exactly. */
    private static final double[] POWERS_OF_TEN = {
        1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15
    };

    private static final int DIGITS_EXACT_IN_A_DOUBLE = 15;
    private static final int DIGITS_EXACT_IN_A_LONG = 18;

    private Numerals() {}

    /** Reads a whole number, or throws {@link NumberFormatException}. */
    static long whole(byte[] bytes, int start, int end) {
        if (start == end || end - start > DIGITS_EXACT_IN_A_LONG) {
            return Long.parseLong(text(bytes, start, end));
        }
        long value = 0;
        for (int at = start; at < end; at++) {
            if (!isDigit(bytes[at])) {
                return Long.parseLong(text(bytes, start, end));
            }
            value = 10 * value + (bytes[at] - '0');
        }
        return value;
    }

    /** Reads a decimal, or returns NaN if it is malformed. */
    static double decimal(byte[] bytes, int start, int end) {
        int at = start < end && isSign(bytes[start]) ? start + 1 : start;
        long significand = 0;
        int digits = 0;
        int digitsBeforePoint = -1;
        for (; at < end; at++) {
            if (isDigit(bytes[at])) {
                significand = 10 * significand + (bytes[at] - '0');
                digits++;
            } else if (bytes[at] == '.' && digitsBeforePoint < 0) {
                digitsBeforePoint = digits;
            } else {
                break;
            }
        }
        if (digits == 0 || (at < end && !isExponent(bytes, at, end))) {
            return Double.NaN;
        }
        if (at < end || digits > DIGITS_EXACT_IN_A_DOUBLE) {
            return Double.parseDouble(text(bytes, start, end));
        }
        // Both operands are exact, so the one rounding of the division gives the nearest double (Clinger, 1990).
        double value = significand / POWERS_OF_TEN[digitsBeforePoint < 0 ? 0 : digits - digitsBeforePoint];
        return bytes[start] == '-' ? -value : value;
    }

    static boolean isSign(byte b) {
        return b == '-' || b == '+';
    }

    private static boolean isExponent(byte[] bytes, int start, int end) {
        int firstDigit = start + 1 < end && isSign(bytes[start + 1]) ? start + 2 : start + 1;
        int at = firstDigit;
        while (at < end && isDigit(bytes[at])) {
            at++;
        }
        return (bytes[start] == 'e' || bytes[start] == 'E') && at > firstDigit && at == end;
    }

    private static boolean isDigit(byte b) {
        return b >= '0' && b <= '9';
    }

    private static String text(byte[] bytes, int start, int end) {
        return new String(bytes, start, end - start, ISO_8859_1);
    }
}
