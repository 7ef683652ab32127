package idem.oasis.reports;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Some losses, and as many more of zero as make up a count. */
final class Observations {
    /** A loss at a return period, and the mean of the losses from there up. */
    record Point(double returnPeriod, double loss, double tailMean) {}

    private final double[] losses;
    private final long count;
    private boolean sorted;

    /** Takes the array for its own. */
    Observations(double[] losses, long count) {
        this.losses = losses;
        this.count = count;
    }

    double mean() {
        double sum = 0;
        for (double loss : losses) {
            sum += loss;
        }
        return sum / (double) count;
    }

    /** {@return the standard deviation of a sample, or 0 for one observation} */
    double deviation() {
        double mean = mean();
        double squares = (double) (count - losses.length) * mean * mean;
        for (double loss : losses) {
            squares += (loss - mean) * (loss - mean);
        }
        return count > 1 ? Math.sqrt(squares / (double) (count - 1)) : 0;
    }

    /** {@return the quantile of type R-7, which interpolates between the two nearest ranks} */
    double quantile(double probability) {
        double position = (double) (count - 1) * probability;
        long below = (long) position;
        double lower = ranked(count - below);
        return position > (double) below
                ? lower + (position - (double) below) * (ranked(count - below - 1) - lower)
                : lower;
    }

    /** {@return the kth largest, from 1} */
    double ranked(long rank) {
        if (!sorted) {
            Arrays.sort(losses);
            sorted = true;
        }
        return rank > losses.length ? 0 : losses[losses.length - (int) rank];
    }

    /** {@return the curve at those of some return periods that there are enough observations for, or if there are none, at each loss} */
    List<Point> exceedance(double[] returnPeriods) {
        List<Point> points = new ArrayList<>();
        double total = (double) count;
        double[] above = new double[losses.length + 1];
        for (int rank = 1; rank <= losses.length; rank++) {
            above[rank] = above[rank - 1] + ranked(rank);
            if (returnPeriods.length == 0 && ranked(rank) > 0) {
                points.add(new Point(total / rank, ranked(rank), above[rank] / rank));
            }
        }
        for (double period : returnPeriods) {
            if (period <= total) {
                double rank = Math.ceil(total / period);
                double loss = ranked((long) rank);
                if (rank > 1) {
                    double fraction = (period - total / rank) / (total / (rank - 1) - total / rank);
                    loss += fraction * (ranked((long) rank - 1) - loss);
                }
                points.add(new Point(period, loss, (above[(int) Math.min(rank - 1, losses.length)] + loss) / rank));
            }
        }
        return points;
    }
}
