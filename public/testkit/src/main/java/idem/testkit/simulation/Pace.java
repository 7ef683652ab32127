package idem.testkit.simulation;

import java.util.Locale;
import java.util.stream.IntStream;

/**
 * How a run's results came, as its client saw them. A figure is NaN if the run had too few.
 *
 * @param firstS from the submission to the first result
 * @param totalS from the submission to the last result
 * @param endAfterLastS from the last result until the client knew that the run had ended
 * @param longestWaitS between two results
 */
public record Pace(double firstS, double totalS, double endAfterLastS, double longestWaitS) {
    /** Takes the time of each result in order, and of the end, in seconds since the submission. */
    public static Pace of(double[] savedS, double endedS) {
        if (savedS.length == 0) {
            return new Pace(Double.NaN, Double.NaN, Double.NaN, Double.NaN);
        }
        double lastS = savedS[savedS.length - 1];
        double longestS = IntStream.range(1, savedS.length)
                .mapToDouble(i -> savedS[i] - savedS[i - 1])
                .max()
                .orElse(Double.NaN);
        return new Pace(savedS[0], lastS, endedS - lastS, longestS);
    }

    public String describe() {
        return String.format(
                Locale.ROOT,
                "total %.2f s, first result %.2f s, end known %.2f s after the last, longest wait %.2f s",
                totalS,
                firstS,
                endAfterLastS,
                longestWaitS);
    }
}
