package idem.testkit.simulation;

import java.util.SortedMap;
import java.util.TreeMap;

/** Counts what happened in one schedule or many, to show what they have exercised. */
public final class Coverage {
    private final SortedMap<String, Long> counts = new TreeMap<>();

    public synchronized long of(String what) {
        return counts.getOrDefault(what, 0L);
    }

    public synchronized SortedMap<String, Long> counts() {
        return new TreeMap<>(counts);
    }

    public void count(String what) {
        add(what, 1);
    }

    public synchronized void add(String what, long times) {
        counts.merge(what, times, Long::sum);
    }
}
