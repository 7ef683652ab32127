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

    /** The first two are also the right angles by which a function is ahead of the sine. */
    private static final int SINE = 0;

    private static final int COSINE = 1;
    private static final int TANGENT = 2;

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

    /** If {@code isThorough}, this and the next two also cover angles very near an axis, which gives vectors about 30 more steps. */
    public static double sin(double x, boolean isThorough) {
        return timesSign(circular(SINE, abs(x), isThorough), x);
    }

    public static double cos(double x, boolean isThorough) {
        return circular(COSINE, abs(x), isThorough);
    }

    public static double tan(double x, boolean isThorough) {
        return timesSign(circular(TANGENT, abs(x), isThorough), x);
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

    /** Takes whole right angles off an angle that is not negative, and applies a function to the rest. */
    private static double circular(int function, double angle, boolean isThorough) {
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
            if (!isThorough) {
                return rare();
            }
            if (quadrants < 32 ? head(angle) == head(quadrants * (Math.PI / 2)) : lostBits(angle, x) > 16) {
                double second = rough - quadrants * 0x1.0b4611a6p-34;
                excess = quadrants * 0x1.3198a2e037073p-69 - ((rough - second) - quadrants * 0x1.0b4611a6p-34);
                rough = second;
                if (quadrants > 1 && lostBits(angle, second - excess) > 49) {
                    rough = second - quadrants * 0x1.3198a2ep-69;
                    excess = quadrants * 0x1.b839a252049c1p-104 - ((second - rough) - quadrants * 0x1.3198a2ep-69);
                }
                x = rough - excess;
            }
        }
        double tail = (rough - x) - excess;
        long quadrant = doubleToRawLongBits(quadrants + SHIFTER) + function;
        if (function == TANGENT) {
            return reducedTangent(x, tail, (quadrant & 1) != 0);
        }
        double sine = isThorough && abs(x) < 0x1p-27 ? x : reducedSine(x, tail, isSmall);
        return flipped(chosen(-(quadrant & 1), reducedCosine(x, tail), sine), (quadrant << 62) & SIGN);
    }

    private static long lostBits(double angle, double rest) {
        return (doubleToRawLongBits(angle) >>> 52) - (doubleToRawLongBits(abs(rest)) >>> 52);
    }

    /** @param isTurned whether an odd number of right angles has been taken off */
    private static double reducedTangent(double rest, double restTail, boolean isTurned) {
        boolean isWide = abs(rest) >= 0x1.59428p-1;
        double x = isWide ? (Math.PI / 4 - abs(rest)) + (0x1.1a62633145c07p-55 - timesSign(restTail, rest)) : rest;
        double tail = isWide ? 0 : restTail;
        double z = x * x;
        double w = z * z;
        double lateOdd = 0x1.344d8f2f26501p-11 + w * (0x1.47e88a03792a6p-14 + w * -0x1.375cbdb605373p-16);
        double odd = 0x1.111111110fe7ap-3 + w * (0x1.664f48406d637p-6 + w * (0x1.d6d22c9560328p-9 + w * lateOdd));
        double lateEven = 0x1.026f71a8d1068p-12 + w * (0x1.2b80f32f0a7e9p-14 + w * 0x1.b2a7074bf7ad4p-16);
        double even =
                z * (0x1.ba1ba1bb341fep-5 + w * (0x1.226e3e96e8493p-7 + w * (0x1.7dbc8fee08315p-10 + w * lateEven)));
        double cube = z * x;
        boolean isTiny = abs(rest) < 0x1p-28;
        double excess = isTiny ? tail : tail + z * (cube * (odd + even) + tail) + 0x1.5555555555563p-2 * cube;
        double tangent = x + excess;
        double one = isTurned ? -1 : 1;
        double quotient = (isWide ? tangent * tangent : -1) / (isWide ? tangent + one : tangent);
        if (isWide) {
            return timesSign(one - 2 * (x - (quotient - excess)), rest);
        } else if (!isTurned) {
            return isTiny ? x : tangent;
        }
        double error = 1 + head(quotient) * head(tangent) + head(quotient) * (excess - (head(tangent) - x));
        return head(quotient) + quotient * error;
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
        double split = chosen(isBelow(size, 0x1.33333p-2), 0, quarter);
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

    /** Scalar code would mispredict a branch for this. The mask is all ones or zero. */
    private static double chosen(long mask, double ifSet, double otherwise) {
        long other = doubleToRawLongBits(otherwise);
        return longBitsToDouble(other ^ (mask & (other ^ doubleToRawLongBits(ifSet))));
    }

    /** {@return a mask, for numbers that are not negative} */
    private static long isBelow(double x, double bound) {
        return (doubleToRawLongBits(x) - doubleToRawLongBits(bound)) >> 63;
    }

    private static double flipped(double x, long sign) {
        return longBitsToDouble(doubleToRawLongBits(x) ^ sign);
    }

    /** A kernel stops where this is called, and leaves the iteration to the program's own loop. */
    private static double rare() {
        return Double.NaN;
    }
}
