package idem.reference;

import idem.verifier.program.CheckedProgram;
import idem.verifier.program.WiredObject;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the groups of objects that could wait for each other: the strongly connected components, by Kosaraju's two searches. */
final class Circles {
    private record Visit(int object, Iterator<Integer> next) {}

    private final List<List<Integer>> awaited;
    private final List<List<Integer>> waiters;

    private Circles(int objects) {
        awaited = Stream.<List<Integer>>generate(ArrayList::new).limit(objects).toList();
        waiters = Stream.<List<Integer>>generate(ArrayList::new).limit(objects).toList();
    }

    static BitSet around(BitSet picked, CheckedProgram program, Tapes tapes) {
        var wanted = (BitSet) picked.clone();
        of(program, tapes).groups().stream()
                .filter(group -> picked.get(Collections.min(group)))
                .flatMap(List::stream)
                .filter(object -> object < program.objects().size())
                .forEach(wanted::set);
        return wanted;
    }

    /** An object may wait for its senders, for those that reply to it, and for the wiring's futures, which count as one more object. */
    private static Circles of(CheckedProgram program, Tapes tapes) {
        var requestTypes = new RequestTypes();
        int wiringFutures = program.objects().size();
        var circles = new Circles(wiringFutures + 1);
        program.requests().stream()
                .filter(request -> request.future() != null)
                .forEach(request -> circles.mayWait(wiringFutures, request.receiver()));
        IntStream.range(0, wiringFutures).forEach(id -> {
            WiredObject object = program.objects().get(id);
            circles.mayWait(id, wiringFutures);
            IntStream.of(object.senders()).forEach(sender -> circles.mayWait(id, sender));
            if (requestTypes.of(object.type()).values().stream().anyMatch(RequestType::hasFuture)) {
                TapedChannel.into(id, tapes.of(id), object.senders()).stream()
                        .filter(channel -> channel.replies().findAny().isPresent())
                        .forEach(channel -> circles.mayWait(channel.sender, id));
            }
        });
        return circles;
    }

    private void mayWait(int waiter, int forObject) {
        awaited.get(waiter).add(forObject);
        waiters.get(forObject).add(waiter);
    }

    private List<List<Integer>> groups() {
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
