package idem.reference;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** Finds the groups of objects that could wait for each other: the strongly connected components, by Kosaraju's two searches. */
final class Circles {
    private record Visit(int object, Iterator<Integer> next) {}

    private final List<List<Integer>> awaited;
    private final List<List<Integer>> waiters;

    Circles(int objects) {
        awaited = Stream.<List<Integer>>generate(ArrayList::new).limit(objects).toList();
        waiters = Stream.<List<Integer>>generate(ArrayList::new).limit(objects).toList();
    }

    void mayWait(int waiter, int forObject) {
        awaited.get(waiter).add(forObject);
        waiters.get(forObject).add(waiter);
    }

    List<List<Integer>> groups() {
        var seen = new BitSet();
        List<Integer> finished = new ArrayList<>();
        for (int object = 0; object < awaited.size(); object = seen.nextClearBit(object)) {
            finished.addAll(postOrder(object, awaited, seen));
        }
        seen.clear();
        List<List<Integer>> groups = new ArrayList<>();
        for (int object : finished.reversed()) {
            if (!seen.get(object)) {
                groups.add(postOrder(object, waiters, seen));
            }
        }
        return groups;
    }

    /** It keeps its own stack, since a chain of objects may be longer than a thread's allows. */
    private static List<Integer> postOrder(int start, List<List<Integer>> edges, BitSet seen) {
        List<Integer> order = new ArrayList<>();
        Deque<Visit> path =
                new ArrayDeque<>(List.of(new Visit(start, edges.get(start).iterator())));
        seen.set(start);
        while (!path.isEmpty()) {
            if (!path.element().next.hasNext()) {
                order.add(path.pop().object);
                continue;
            }
            int object = path.element().next.next();
            if (!seen.get(object)) {
                seen.set(object);
                path.push(new Visit(object, edges.get(object).iterator()));
            }
        }
        return order;
    }
}
