/*
 * The algorithms are from fdlibm, which bears this notice:
 *
 * Copyright (C) 1993, 2004 by Sun Microsystems, Inc. All rights reserved.
 * Permission to use, copy, modify, and distribute this software is freely granted, provided that this notice is preserved.
 */
package idem.verifier.vectorizer.trace;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;
import static java.lang.Math.abs;
import static java.lang.Math.floor;

/**
 * What nodes compute in place of {@link StrictMath}'s functions, with the same bits. The tracer reads this class's bytecode.
 *
 * <p>{@code StrictMath} is defined by the algorithms of Sun's fdlibm 5.3, so the constants and the order of the roundings are
 * those. A vector takes both ways of every branch, so cases are folded into one formula wherever that rounds alike.
 * Each function gives NaN for the rare arguments that its formula does not cover.
 */
public final class ElementaryFunctions {
    private static final long SIGN = Long.MIN_VALUE;
    private static final long HIGH_WORD = -1L << 32;
    private static final long ONE = 0x3FF0_0000_0000_0000L;

    /** Adding this to a small whole number leaves that in the low bits. */
    private static final double SHIFTER = 0x1.8p52;

    private static final double LN2_HIGH = 0x1.62e42feep-1;
    private static final double LN2_LOW = 0x1.a39ef35793c76p-33;

    /** The least double whose high word is above that of a quarter of pi. */
    private static final double FIRST_REDUCED = 0x1.921fcp-1;

    private ElementaryFunctions() {}

    public static double exp(double x) {
        double size = abs(x);
        boolean underflows = x < -746;
        if (!((underflows ? 0 : size) < 708)) {
            return rare();
        }
        double twos = size < 0x1.62e43p-2 ? 0 : timesSign(floor(0x1.71547652b82fep0 * size + 0.5), x);
        double high = x - twos * LN2_HIGH;
        double low = twos * LN2_LOW;
        double rest = high - low;
        double series = expSeries(rest);
        double power = size < 0x1p-28 ? 1 + x : 1 - ((low - rest * series / (2 - series)) - high);
        return underflows ? 0 : scaled(power, twos);
    }

    public static double log(double x) {
        if (!(x >= Double.MIN_NORMAL)) {
            return rare();
        }
        if (!(x <= Double.MAX_VALUE)) {
            return rare();
        }
        long bits = doubleToRawLongBits(x);
        long fraction = (bits >>> 32) & 0xF_FFFF;
        long exponent = (bits + (0x9_5F64L << 32)) >>> 52;
        double twos = unbiased(exponent);
        double f = longBitsToDouble(bits - (exponent << 52) + ONE) - 1;
        double s = f / (2 + f);
        double z = s * s;
        double w = z * z;
        double even = w * (0x1.999999997fa04p-2 + w * (0x1.c71c51d8e78afp-3 + w * 0x1.39a09d078c69fp-3));
        double odd = 0x1.2492494229359p-2 + w * (0x1.7466496cb03dep-3 + w * 0x1.2f112df3e5244p-3);
        double series = z * (0x1.5555555555593p-1 + w * odd) + even;
        double low = twos * LN2_LOW;
        double correction;
        if (((fraction + 2) & 0xF_FFFF) < 3) {
            correction = f * f * (0.5 - 1.0 / 3 * f) - low;
        } else if (((fraction - 0x6_147A) | (0x6_B851 - fraction)) > 0) {
            double halfSquare = 0.5 * f * f;
            correction = halfSquare - (s * (halfSquare + series) + low);
        } else {
            correction = s * (f - series) - low;
        }
        return twos * LN2_HIGH - (correction - f);
    }

    public static double sin(double x) {
        return timesSign(shiftedSine(abs(x), 0), x);
    }

    public static double cos(double x) {
        return shiftedSine(abs(x), 1);
    }

    public static double pow(double x, double y) {
        if (y == 2) {
            return x * x;
        }
        boolean vanishes = doubleToRawLongBits(x) == 0 && y > 0;
        double size = vanishes ? 1 : abs(x);
        if (!((floor(y) == y ? size : timesSign(size, x)) >= Double.MIN_NORMAL)) {
            return rare();
        }
        if (!(size <= Double.MAX_VALUE)) {
            return rare();
        }
        if (!(abs(y) <= 0x1p31)) {
            return rare();
        }
        double power;
        if (y == 0.5) {
            power = Math.sqrt(size);
        } else if (y == 1) {
            power = size;
        } else if (y == -1) {
            power = 1 / size;
        } else {
            power = positivePower(size, y);
        }
        long signIfOdd = floor(0.5 * y) == 0.5 * y ? 0 : SIGN;
        return vanishes ? 0 : flipped(power, doubleToRawLongBits(x) & signIfOdd);
    }

    /** {@return the sine of an angle that is not negative, plus so many right angles} */
    private static double shiftedSine(double angle, long rightAngles) {
        if (!(angle < 0x1.921fcp20)) {
            return rare();
        }
        boolean isSmall = angle < FIRST_REDUCED;
        double quadrants = isSmall ? 0 : floor(angle * 0x1.45f306dc9c883p-1 + 0.5);
        double rough = angle - quadrants * 0x1.921fb544p0;
        double excess = quadrants * 0x1.0b4611a626331p-34;
        double x = rough - excess;
        // So close to a right angle, more digits of pi are needed.
        if (!(abs(x) >= angle * 0x1p-16)) {
            return rare();
        }
        double tail = (rough - x) - excess;
        long quadrant = doubleToRawLongBits(quadrants + SHIFTER) + rightAngles;
        double value = (quadrant & 1) == 0 ? reducedSine(x, tail, isSmall) : reducedCosine(x, tail);
        return flipped(value, (quadrant << 62) & SIGN);
    }

    private static double reducedSine(double x, double tail, boolean isExact) {
        double first = -0x1.5555555555549p-3;
        double z = x * x;
        double cube = z * x;
        double late = 0x1.71de357b1fe7dp-19 + z * (-0x1.ae5e68a2b9cebp-26 + z * 0x1.5d93a5acfd57cp-33);
        double series = 0x1.111111110f8a6p-7 + z * (-0x1.a01a019c161d5p-13 + z * late);
        return isExact
                ? x + cube * (first + z * series)
                : x - ((z * (0.5 * tail - cube * series) - tail) - cube * first);
    }

    private static double reducedCosine(double x, double tail) {
        double z = x * x;
        double late = -0x1.27e4f809c52adp-22 + z * (0x1.1ee9ebdb4b1c4p-29 + z * -0x1.8fae9be8838d4p-37);
        double series =
                z * (0x1.555555555554cp-5 + z * (-0x1.6c16c16c15177p-10 + z * (0x1.a01a019cb159p-16 + z * late)));
        double size = longBitsToDouble(doubleToRawLongBits(x) & (HIGH_WORD & ~SIGN));
        double quarter = size > 0.78125 ? 0.28125 : 0.25 * size;
        double split = size < 0x1.33333p-2 ? 0 : quarter;
        return (1 - split) - ((0.5 * z - split) - (z * series - x * tail));
    }

    /** Finds the binary logarithm of {@code x} as a head and a tail, and raises two to its product with {@code y}. */
    private static double positivePower(double x, double y) {
        long bits = doubleToRawLongBits(x);
        long exponent = (bits + ((0x10_0000L - 0xB_B67A) << 32)) >>> 52;
        long reduced = bits - (exponent << 52) + ONE;
        double m = longBitsToDouble(reduced);
        boolean isUpper = m >= 0x1.3988fp0;
        double centre = isUpper ? 1.5 : 1;

        double distance = m - centre;
        double inverse = 1 / (m + centre);
        double s = distance * inverse;
        double sHead = head(s);
        double sumHead =
                longBitsToDouble(((reduced >>> 1) & HIGH_WORD) + (isUpper ? 0x200C_0000L << 32 : 0x2008_0000L << 32));
        double sTail = inverse * ((distance - sHead * sumHead) - sHead * (m - (sumHead - centre)));

        double z = s * s;
        double late = 0x1.17460a91d4101p-2 + z * (0x1.d864a93c9db65p-3 + z * 0x1.a7e284a454eefp-3);
        double series =
                z * z * (0x1.3333333333303p-1 + z * (0x1.b6db6db6fabffp-2 + z * (0x1.55555518f264dp-2 + z * late)));
        series += sTail * (sHead + s);
        double square = sHead * sHead;
        double factorHead = head(3 + square + series);
        double factorTail = series - ((factorHead - 3) - square);

        double most = sHead * factorHead;
        double rest = sTail * factorHead + factorTail * s;
        double productHead = head(most + rest);
        double productTail = rest - (productHead - most);
        double high = 0x1.ec709ep-1 * productHead;
        double low = -0x1.e2fe0145b01f5p-28 * productHead
                + productTail * 0x1.ec709dc3a03fdp-1
                + (isUpper ? 0x1.cfdeb43cfd006p-27 : 0);
        double ofCentre = isUpper ? 0x1.2b8034p-1 : 0;
        double twos = unbiased(exponent);
        double logHead = head(high + low + ofCentre + twos);
        double logTail = low - (logHead - twos - ofCentre - high);
        return powerOfTwo(head(y) * logHead, (y - head(y)) * logHead + y * logTail);
    }

    private static double powerOfTwo(double high, double low) {
        double sum = low + high;
        double size = head(abs(sum));
        if (!(size < 1020)) {
            return rare();
        }
        double twos = size > 0.5 ? timesSign(floor(size + 0.5), sum) : 0;
        double fraction = high - twos;
        double rounded = head(low + fraction);
        double most = rounded * 0x1.62e43p-1;
        double rest = (low - (rounded - fraction)) * 0x1.62e42fefa39efp-1 + rounded * -0x1.05c610ca86c39p-29;
        double z = most + rest;
        double tail = rest - (z - most);
        double series = expSeries(z);
        return scaled(1 - ((z * series / (series - 2) - (tail + z * tail)) - z), twos);
    }

    private static double expSeries(double x) {
        double z = x * x;
        double late = 0x1.1566aaf25de2cp-14 + z * (-0x1.bbd41c5d26bf1p-20 + z * 0x1.6376972bea4d0p-25);
        return x - z * (0x1.555555555553ep-3 + z * (-0x1.6c16c16bebd93p-9 + z * late));
    }

    private static double scaled(double x, double twos) {
        return longBitsToDouble(doubleToRawLongBits(x) + (doubleToRawLongBits(twos + SHIFTER) << 52));
    }

    private static double unbiased(long exponent) {
        return longBitsToDouble(exponent | 0x4330_0000_0000_0000L) - (0x1p52 + Double.MAX_EXPONENT);
    }

    private static double head(double x) {
        return longBitsToDouble(doubleToRawLongBits(x) & HIGH_WORD);
    }

    private static double timesSign(double x, double signed) {
        return flipped(x, doubleToRawLongBits(signed) & SIGN);
    }

    private static double flipped(double x, long sign) {
        return longBitsToDouble(doubleToRawLongBits(x) ^ sign);
    }

    /** A kernel stops where this is called, and leaves the iteration to the program's own loop. */
    private static double rare() {
        return Double.NaN;
    }
}
