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

    /** {@return the curve at each loss above zero} */
    List<Point> atEachLoss() {
        List<Point> points = new ArrayList<>();
        double sum = 0;
        for (int rank = 1; ranked(rank) > 0; rank++) {
            sum += ranked(rank);
            points.add(new Point((double) count / rank, ranked(rank), sum / rank));
        }
        return points;
    }

    /**
     * {@return the curve at some return periods as Oasis reports it} It has no points unless an event occurs. A point
     * beyond the least loss is 0, and a tail mean takes in the earlier points that lie between the same two ranks.
     */
    List<Point> reportedAt(double[] returnPeriods) {
        List<Point> exact = losses.length == 0 ? List.of() : at(returnPeriods);
        List<Point> points = new ArrayList<>();
        for (Point point : exact) {
            double rank = rankOf(point.returnPeriod());
            boolean beyond = ranked((long) rank) == 0;
            double sum = sumAbove(rank);
            double terms = rank - 1;
            for (Point other : exact) {
                if (other.returnPeriod() >= point.returnPeriod() && rankOf(other.returnPeriod()) == rank) {
                    sum += beyond ? 0 : other.loss();
                    terms++;
                }
            }
            points.add(new Point(point.returnPeriod(), beyond ? 0 : point.loss(), sum / terms));
        }
        return points;
    }

    /** {@return the curve at those of some return periods that there are enough observations for} */
    List<Point> at(double[] returnPeriods) {
        List<Point> points = new ArrayList<>();
        double total = (double) count;
        for (double period : returnPeriods) {
            if (period <= total) {
                double rank = rankOf(period);
                double loss = ranked((long) rank);
                if (rank > 1) {
                    double fraction = (period - total / rank) / (total / (rank - 1) - total / rank);
                    loss += fraction * (ranked((long) rank - 1) - loss);
                }
                points.add(new Point(period, loss, (sumAbove(rank) + loss) / rank));
            }
        }
        return points;
    }

    private double rankOf(double returnPeriod) {
        return Math.ceil((double) count / returnPeriod);
    }

    private double sumAbove(double rank) {
        double sum = 0;
        for (int i = (int) Math.max(0, losses.length - (rank - 1)); i < losses.length; i++) {
            sum += losses[i];
        }
        return sum;
    }
}
