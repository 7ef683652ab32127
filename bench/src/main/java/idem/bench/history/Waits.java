package idem.bench.history;

import java.util.stream.DoubleStream;

/** The waits between a run's saved results, from which {@code docs/catloss.md} defines a fault's stall. */
public final class Waits {
    private static final double WINDOW_SECONDS = 10;

    private final double[] savedSeconds;

    public Waits(History history) {
        savedSeconds = history.entries().stream()
                .filter(entry -> entry.event() instanceof Event.Saved)
                .mapToDouble(History.Entry::seconds)
                .toArray();
    }

    /**
     * Returns the longest wait in the ten seconds from {@code start}, or until the next result if they hold none. A wait
     * counts from the result before it, even if that came before {@code start}. One that outlasts the ten seconds counts
     * to their end, so that a result that slips out just after a fault hides nothing.
     */
    public double longestAfter(double start) {
        double end = start + WINDOW_SECONDS;
        double longest = 0;
        double previous = start;
        for (double saved : savedSeconds) {
            if (saved > end) {
                return Math.max(longest, (previous > start ? end : saved) - previous);
            }
            if (saved > start) {
                longest = Math.max(longest, saved - previous);
            }
            previous = saved;
        }
        return longest;
    }

    /** Returns the median of the longest waits over the times at which the standard faults would have started. */
    public double median() {
        if (savedSeconds.length < 2) {
            return 0;
        }
        double last = savedSeconds[savedSeconds.length - 1];
        double[] waits = DoubleStream.iterate(savedSeconds[0], start -> start <= last, start -> start + WINDOW_SECONDS)
                .map(this::longestAfter)
                .sorted()
                .toArray();
        return (waits[(waits.length - 1) / 2] + waits[waits.length / 2]) / 2;
    }
}
