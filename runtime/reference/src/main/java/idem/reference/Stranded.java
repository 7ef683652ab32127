package idem.reference;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the objects that will never move again for a lack of stack or heap: their own, or that of whatever they wait for. */
final class Stranded {
    /** Where the stack or the heap ran out. */
    record Setback(String place, Throwable cause) {}

    private Stranded() {}

    /** Objects move meanwhile, so a wait counts only if it is seen again once its object is known to be stranded. */
    static Map<ActiveObject, Setback> among(Collection<ActiveObject> objects) {
        Map<ActiveObject, List<ActiveObject>> waiters = new HashMap<>();
        for (ActiveObject object : objects) {
            ActiveObject awaited = object.awaited();
            if (awaited != null) {
                waiters.computeIfAbsent(awaited, _ -> new ArrayList<>()).add(object);
            }
        }
        Map<ActiveObject, Setback> stranded = new HashMap<>();
        Stream.concat(objects.stream(), waiters.keySet().stream())
                .forEach(object -> stranded.computeIfAbsent(object, ActiveObject::setback));
        for (Queue<ActiveObject> fresh = new ArrayDeque<>(stranded.keySet()); !fresh.isEmpty(); ) {
            ActiveObject object = fresh.remove();
            Setback setback = Objects.requireNonNull(stranded.get(object));
            for (ActiveObject waiter : waiters.getOrDefault(object, List.of())) {
                if (object.equals(waiter.awaited()) && stranded.putIfAbsent(waiter, setback) == null) {
                    fresh.add(waiter);
                }
            }
        }
        return stranded;
    }

    /** Follows the waits of the {@code needed} objects, and returns the full lanes of stranded ones at which they end. */
    static List<Lane> lanesThatHoldUp(
            List<ActiveObject> needed, List<ActiveObject> objects, Set<ActiveObject> stranded, Set<Lane> fullLanes) {
        record Full(Lane lane, ActiveObject receiver) {}
        Map<Long, Full> bySender = new HashMap<>();
        for (ActiveObject receiver : objects) {
            receiver.mailbox.lanes().stream()
                    .filter(fullLanes::contains)
                    .forEach(lane -> bySender.put(lane.sender, new Full(lane, receiver)));
        }

        List<Lane> lanes = new ArrayList<>();
        Set<ActiveObject> seen = new HashSet<>();
        for (ActiveObject first : needed) {
            ActiveObject object = first;
            while (object != null && !stranded.contains(object) && seen.add(object)) {
                Full full = bySender.get(object.id());
                if (full != null && stranded.contains(full.receiver())) {
                    lanes.add(full.lane());
                }
                object = full == null ? object.awaited() : full.receiver();
            }
        }
        return lanes;
    }
}
