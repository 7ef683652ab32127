package idem.cluster.leader.runs;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Says where on the ring of nodes each run's first placement starts, so that runs of one program have their hubs far apart. A run
 * takes the first of 0, 1/2, 1/4, 3/4, 1/8 and so on that no other has.
 */
final class RingTurns {
    private final Map<Long, Integer> slots = new HashMap<>();

    double of(long run) {
        int slot = slots.computeIfAbsent(run, _ -> firstFreeSlot());
        return Integer.toUnsignedLong(Integer.reverse(slot)) / 0x1p32;
    }

    void retain(Set<Long> runs) {
        slots.keySet().retainAll(runs);
    }

    private int firstFreeSlot() {
        int slot = 0;
        while (slots.containsValue(slot)) {
            slot++;
        }
        return slot;
    }
}
