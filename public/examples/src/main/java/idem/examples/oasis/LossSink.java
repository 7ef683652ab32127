package idem.examples.oasis;

import idem.api.Merged;
import java.util.List;

/** Something that adds up losses. Merging fixes the order of the additions, and so their rounding. */
public interface LossSink extends Merged {
    void add(int batch, double[] losses);

    /** Sends the losses that are the caller's last of this batch to each of {@code sinks}. */
    static void conclude(List<LossSink> sinks, int batch, double[] losses) {
        for (LossSink sink : sinks) {
            sink.add(batch, losses);
        }
        advance(sinks, batch);
    }

    /** Tells each of {@code sinks} that the caller has nothing more of this batch. */
    static void advance(List<LossSink> sinks, int batch) {
        for (LossSink sink : sinks) {
            sink.mark(batch + 1L);
        }
    }
}
