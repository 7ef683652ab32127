package idem.engine.errors;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Counts complaints by kind, so that only the 1st, 10th, 100th... of each is printed. It is thread-safe. */
public final class Repeats {
    /** Further kinds are counted together. */
    private static final int MOST_KINDS = 200;

    private final Map<String, Long> counts = new HashMap<>();

    /** Counts one more, and returns what to print after it, unless it is not to be printed. */
    public synchronized Optional<String> count(String kind) {
        long count = counts.merge(counts.size() < MOST_KINDS || counts.containsKey(kind) ? kind : "", 1L, Long::sum);
        return Long.toString(count).matches("10*")
                ? Optional.of(count == 1 ? "" : " (" + count + " times)")
                : Optional.empty();
    }
}
