package idem.cluster.transport;

import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prints a repeated complaint on its 1st, 10th, 100th... occurrence, so that a stranger can't fill the disk. */
public final class DistinctLog {
    private static final int MAX_KINDS = 200;
    private static final Logger LOG = LoggerFactory.getLogger(DistinctLog.class);

    private final Map<String, Long> counts = new HashMap<>();

    public synchronized void report(String complaint) {
        String kind = counts.size() < MAX_KINDS || counts.containsKey(complaint) ? complaint : "";
        long count = counts.merge(kind, 1L, Long::sum);
        if (Long.toString(count).matches("10*")) {
            LOG.info("{}{}", complaint, count == 1 ? "" : " (" + count + " times)");
        }
    }
}
