package idem.bench.plain;

import idem.api.Input;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The examples that pass large arrays around. Here nothing is passed, and nothing is copied. */
final class ArrayLoops {
    /** Two tiles of this side stay in the cache while they are swapped. */
    private static final int TILE = 32;

    private ArrayLoops() {}

    static Map<String, byte[]> transpose(Input input) {
        Sizes sizes = new Sizes(input, "bands", "rows", "rounds", "sweeps");
        int rows = sizes.get("rows", 1, 0);
        int side = rows * sizes.get("bands", 1, 0);
        int sweeps = sizes.get("sweeps", 0, 2);
        double[][] matrix = new double[side][side];
        for (int row = 0; row < side; row++) {
            fill(matrix[row], (long) row * side);
        }
        Map<String, byte[]> results = new TreeMap<>();
        for (int round = 1; round <= sizes.get("rounds", 1, 0); round++) {
            for (double[] row : matrix) {
                for (int sweep = 0; sweep < sweeps; sweep++) {
                    blur(row);
                }
            }
            transposeInPlace(matrix);
            double total = 0;
            for (int row = round % rows; row < side; row += rows) {
                total += dot(matrix[row], matrix[row], 0);
            }
            publish(results, "round", round, total);
        }
        return results;
    }

    static Map<String, byte[]> scenarios(Input input) {
        Sizes sizes = new Sizes(input, "markets", "portfolios", "instruments", "paths", "days");
        int instruments = sizes.get("instruments", 1, 0);
        int markets = sizes.get("markets", 1, 0);
        double[] prices = new double[instruments * sizes.get("paths", 1, 0)];
        double[][] portfolios = new double[sizes.get("portfolios", 1, 0)][instruments];
        for (int i = 0; i < portfolios.length; i++) {
            fill(portfolios[i], Scramble.mix(-1 - i));
        }
        double[] worst = new double[portfolios.length];
        Map<String, byte[]> results = new TreeMap<>();
        double total = 0;
        for (int day = 1; day <= sizes.get("days", 1, 0); day++) {
            for (int market = 0; market < markets; market++) {
                fill(prices, Scramble.mix(Double.doubleToLongBits(total) + market));
                for (int i = market; i < portfolios.length; i += markets) {
                    worst[i] = revalue(portfolios[i], prices);
                }
            }
            total = 0;
            for (double value : worst) {
                total += value;
            }
            publish(results, "day", day, total);
        }
        return results;
    }

    private static double revalue(double[] amounts, double[] prices) {
        double worst = Double.POSITIVE_INFINITY;
        for (int start = 0; start < prices.length; start += amounts.length) {
            worst = Math.min(worst, dot(amounts, prices, start));
        }
        for (int i = 0; i < amounts.length; i++) {
            amounts[i] += 0.01 * (prices[i] - amounts[i]);
        }
        return worst;
    }

    private static void blur(double[] row) {
        double carry = row[0];
        for (int i = 0; i < row.length; i++) {
            carry = 0.75 * row[i] + 0.25 * carry;
            row[i] = carry;
        }
        for (int i = row.length - 1; i >= 0; i--) {
            carry = 0.75 * row[i] + 0.25 * carry;
            row[i] = carry;
        }
    }

    private static void transposeInPlace(double[][] matrix) {
        for (int top = 0; top < matrix.length; top += TILE) {
            for (int left = top; left < matrix.length; left += TILE) {
                for (int row = top; row < Math.min(top + TILE, matrix.length); row++) {
                    for (int column = Math.max(left, row + 1);
                            column < Math.min(left + TILE, matrix.length);
                            column++) {
                        double above = matrix[row][column];
                        matrix[row][column] = matrix[column][row];
                        matrix[column][row] = above;
                    }
                }
            }
        }
    }

    private static double dot(double[] left, double[] right, int rightStart) {
        double sum = 0;
        for (int i = 0; i < left.length; i++) {
            sum += left[i] * right[rightStart + i];
        }
        return sum;
    }

    private static void fill(double[] values, long stream) {
        for (int i = 0; i < values.length; i++) {
            values[i] = (double) (Scramble.mix(stream + i) >>> 11) * 0x1p-53;
        }
    }

    private static void publish(Map<String, byte[]> results, String step, int number, double total) {
        results.put(
                String.format(Locale.ROOT, "%s-%06d.txt", step, number),
                (total + "\n").getBytes(StandardCharsets.UTF_8));
    }
}
