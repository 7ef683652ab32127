package idem.reference;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Serves lanes by ascending (key, sender). Each lane is ranked by the lowest key that it was last known to be able to
 * give. Ranks only grow, so if the first lane's rank is up to date, nothing can go before that lane: either its next
 * request is served, or its sender is the one to wait for.
 */
final class Merge {
    private record Ranked(long key, Lane lane) {}

    private final Queue<Ranked> ranking = new PriorityQueue<>(
            Comparator.comparingLong(Ranked::key).thenComparingLong(ranked -> ranked.lane().sender));

    Merge(List<Lane> lanes) {
        lanes.forEach(lane -> ranking.add(new Ranked(Long.MIN_VALUE, lane)));
    }

    /** As {@link Lane#poll}. */
    @Nullable
    Request poll(Runnable whenNews) {
        while (!ranking.isEmpty()) {
            Ranked first = ranking.element();
            Lane lane = first.lane();
            synchronized (lane) {
                if (lane.isExhausted()) {
                    ranking.remove();
                } else if (lane.frontKey() > first.key()) {
                    ranking.remove();
                    ranking.add(new Ranked(lane.frontKey(), lane));
                } else {
                    return lane.poll(whenNews);
                }
            }
        }
        return null;
    }

    /** The lane that holds the others up. */
    Lane awaited() {
        return ranking.element().lane();
    }
}
