package idem.engine.skipping;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A directed graph over the ids of wired objects. */
final class Edges {
    private final List<int[]> targets;

    Edges(int size, IntFunction<IntStream> targetsOf) {
        targets = IntStream.range(0, size)
                .mapToObj(id -> targetsOf.apply(id).toArray())
                .toList();
    }

    IntStream from(int id) {
        return IntStream.of(targets.get(id));
    }

    Edges reversed() {
        List<IntStream.Builder> sources = new ArrayList<>();
        targets.forEach(_ -> sources.add(IntStream.builder()));
        for (int id = 0; id < targets.size(); id++) {
            for (int target : targets.get(id)) {
                sources.get(target).add(id);
            }
        }
        return new Edges(targets.size(), id -> sources.get(id).build());
    }

    Edges and(Edges others) {
        return new Edges(targets.size(), id -> IntStream.concat(from(id), others.from(id)));
    }

    /** Returns some objects, and all that they lead to. */
    BitSet reachedFrom(IntStream starts) {
        var reached = new BitSet();
        Queue<Integer> unvisited = new ArrayDeque<>();
        IntConsumer reach = id -> {
            if (!reached.get(id)) {
                reached.set(id);
                unvisited.add(id);
            }
        };
        starts.forEach(reach);
        while (!unvisited.isEmpty()) {
            from(unvisited.remove()).forEach(reach);
        }
        return reached;
    }
}
