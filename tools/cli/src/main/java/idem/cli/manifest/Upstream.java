package idem.cli.manifest;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/** Finds which of some objects a difference may have started at, since it spreads from senders to receivers. */
final class Upstream {
    private final List<List<Integer>> receivers = new ArrayList<>();

    /** Takes, by id, those that may have sent each object something different. */
    Upstream(List<int[]> senders) {
        senders.forEach(_ -> receivers.add(new ArrayList<>()));
        for (int id = 0; id < senders.size(); id++) {
            for (int sender : senders.get(id)) {
                receivers.get(sender).add(id);
            }
        }
    }

    /**
     * Keeps, in order, the suspects to which no chain of calls leads from another. Of those that form a cycle it keeps
     * the first. The first pass leaves one of each cycle, and none that an earlier one reaches; the second drops those
     * that a later one reaches. Both are linear in the size of the graph.
     */
    List<Integer> sourcesAmong(List<Integer> suspects) {
        return unreached(unreached(suspects).reversed()).reversed();
    }

    private List<Integer> unreached(List<Integer> suspects) {
        List<Integer> kept = new ArrayList<>();
        BitSet reached = new BitSet();
        Deque<Integer> frontier = new ArrayDeque<>();
        for (int suspect : suspects) {
            if (!reached.get(suspect)) {
                kept.add(suspect);
                frontier.add(suspect);
            }
            while (!frontier.isEmpty()) {
                int id = frontier.remove();
                if (!reached.get(id)) {
                    reached.set(id);
                    frontier.addAll(receivers.get(id));
                }
            }
        }
        return kept;
    }
}
