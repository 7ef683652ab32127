package idem.cluster.transport;

import idem.engine.errors.Repeats;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prints a repeated complaint on its 1st, 10th, 100th... occurrence, so that a stranger can't fill the disk. */
public final class DistinctLog {
    private static final Logger LOG = LoggerFactory.getLogger(DistinctLog.class);

    private final Repeats repeats = new Repeats();

    public void report(String complaint) {
        repeats.count(complaint).ifPresent(times -> LOG.info("{}{}", complaint, times));
    }
}
