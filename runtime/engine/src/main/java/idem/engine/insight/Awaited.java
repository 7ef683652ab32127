package idem.engine.insight;

import java.util.Comparator;

/**
 * One thing that objects wait for, such as a certain sender's next request.
 *
 * @param waiters a lower bound, since each shard and node reports only what is most awaited there
 */
public record Awaited(String what, long waiters) {
    static final Comparator<Awaited> MOST_FIRST =
            Comparator.comparingLong(Awaited::waiters).reversed().thenComparing(Awaited::what);
}
