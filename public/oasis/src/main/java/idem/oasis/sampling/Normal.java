package idem.oasis.sampling;

import org.apache.commons.numbers.gamma.Erfc;
import org.apache.commons.numbers.gamma.InverseErfc;

/**
 * The standard normal distribution, with quantiles as Oasis takes them: from a grid of a million probabilities, rounding
 * down to a point of it, or in the tails interpolating between two. Cubic pieces stand in for most of that grid, since
 * they are within 10⁻¹¹ of it and fit in a cache.
 */
final class Normal {
    private static final double GRID = 999_999;

    private static final double TAIL = 0.025;
    private static final double RAREST = 1e-16;
    private static final int PIECES = 8192;
    private static final double REACH = 8;
    private static final double SQRT_2 = Math.sqrt(2);

    /** Each holds a value and its slope for one piece's width, at each of the ends of the pieces. */
    private static final double[] QUANTILES = quantiles();

    private static final double[] PROBABILITIES = probabilities();

    /** The quantiles at the grid's points in the lower tail. */
    private static final double[] LOWER_TAIL = lowerTail();

    /** The grid's last point does not mirror its first, since a double can't be that near to 1. */
    private static final double HIGHEST = exactQuantile(1);

    private Normal() {}

    /** {@return the number below which the distribution has this much of its probability, as Oasis rounds it} */
    static double quantile(double probability) {
        if (probability < TAIL || probability > 1 - TAIL) {
            double position = Math.min(probability, 1 - probability) * GRID;
            int point = (int) position;
            double outer = point == 0 && probability > TAIL ? -HIGHEST : LOWER_TAIL[point];
            double z = outer + (position - point) * (LOWER_TAIL[point + 1] - outer);
            return probability < TAIL ? z : -z;
        }
        int point = (int) (probability * GRID);
        return interpolate(QUANTILES, point * (PIECES / GRID));
    }

    /** {@return the probability of a number below {@code z}} */
    static double probability(double z) {
        if (z <= -REACH || z >= REACH) {
            return z < 0 ? 0 : 1;
        }
        return interpolate(PROBABILITIES, (z + REACH) * (PIECES / (2 * REACH)));
    }

    private static double interpolate(double[] table, double position) {
        int piece = (int) position;
        double t = position - piece;
        double start = table[2 * piece];
        double startSlope = table[2 * piece + 1];
        double rise = table[2 * piece + 2] - start;
        double cubic = startSlope + table[2 * piece + 3] - 2 * rise;
        return start + t * (startSlope + t * (rise - startSlope - cubic + t * cubic));
    }

    private static double exactQuantile(double probability) {
        return -SQRT_2 * InverseErfc.value(2 * Math.clamp(probability, RAREST, 1 - RAREST));
    }

    private static double density(double z) {
        return Math.exp(-z * z / 2) / Math.sqrt(2 * Math.PI);
    }

    private static double[] lowerTail() {
        double[] table = new double[(int) (TAIL * GRID) + 2];
        for (int point = 0; point < table.length; point++) {
            table[point] = exactQuantile(point / GRID);
        }
        return table;
    }

    private static double[] quantiles() {
        double[] table = new double[2 * PIECES + 2];
        for (int end = 0; end <= PIECES; end++) {
            double z = exactQuantile((double) end / PIECES);
            table[2 * end] = z;
            table[2 * end + 1] = 1 / (PIECES * density(z));
        }
        return table;
    }

    /** There is one piece to spare, since a number just below the reach may round up to it. */
    private static double[] probabilities() {
        double[] table = new double[2 * PIECES + 4];
        double width = 2 * REACH / PIECES;
        for (int end = 0; end <= PIECES + 1; end++) {
            double z = end * width - REACH;
            table[2 * end] = Erfc.value(-z / SQRT_2) / 2;
            table[2 * end + 1] = density(z) * width;
        }
        return table;
    }
}
