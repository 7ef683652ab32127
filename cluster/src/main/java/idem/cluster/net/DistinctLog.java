package idem.cluster.net;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;

/** Prints a repeated complaint on its 1st, 10th, 100th... occurrence, so that a stranger can't fill the disk. */
public final class DistinctLog {
    private static final int MAX_KINDS = 200;

    private final Map<String, Long> counts = new HashMap<>();

    public synchronized void report(String complaint) {
        String kind = counts.size() < MAX_KINDS || counts.containsKey(complaint) ? complaint : "";
        long count = counts.merge(kind, 1L, Long::sum);
        if (Long.toString(count).matches("10*")) {
            System.err.println(Instant.now() + " " + complaint + (count == 1 ? "" : " (" + count + " times)"));
        }
    }
}
