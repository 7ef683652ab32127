package idem.cluster.recovery;

import idem.cluster.ledger.IndexUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** Cuts what a recovery has to say or ask about its runs into requests of about a page each, so that small runs share a round trip. */
final class RunBatches {
    /** A run's origin and end take about as many bytes as so many results. */
    private static final int RESULTS_PER_RUN = 5;

    private RunBatches() {}

    /** Keeps the order. */
    static <T> List<List<T>> of(List<T> parts, ToIntFunction<T> results) {
        List<List<T>> batches = new ArrayList<>();
        int room = 0;
        for (T part : parts) {
            int size = RESULTS_PER_RUN + results.applyAsInt(part);
            if (size > room) {
                batches.add(new ArrayList<>());
                room = IndexUpdate.MOST_RESULTS;
            }
            batches.getLast().add(part);
            room -= size;
        }
        return batches;
    }
}
