package idem.oasis.reports;

import idem.oasis.model.Losses;
import java.util.Arrays;

/**
 * What one event costs one summary.
 *
 * @param event the event's position among those that are run
 * @param risks how many buildings it strikes, or -1 if that is not known
 * @param columns as {@link idem.oasis.model.Losses} numbers them
 */
public record EventLoss(int event, long eventId, int summaryId, int risks, double[] columns) {
    double mean() {
        return columns[Losses.MEAN];
    }

    double exposed() {
        return columns[Losses.EXPOSED];
    }

    double[] samples() {
        return Arrays.copyOfRange(columns, Losses.FIRST_SAMPLE, columns.length);
    }
}
