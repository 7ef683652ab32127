package idem.engine.skipping;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A directed graph over the ids of wired objects. It uses loops and not streams, since a submission waits for it in a cold JVM. */
final class Edges {
    private final int[][] targets;

    /** Tells one edge from the others. */
    interface Test {
        boolean keeps(int from, int to);
    }

    Edges(int size, IntFunction<int[]> targetsOf) {
        targets = new int[size][];
        Arrays.setAll(targets, targetsOf);
    }

    IntStream from(int id) {
        return IntStream.of(targets[id]);
    }

    int[] targetsOf(int id) {
        return targets[id];
    }

    int count(int id) {
        return targets[id].length;
    }

    /** Lists all the objects as a walk in depth leaves them, so each after those that it leads to, but for cycles. */
    int[] targetsFirst() {
        int[] order = new int[targets.length];
        int[] path = new int[targets.length];
        int[] followed = new int[targets.length];
        var entered = new BitSet();
        for (int left = 0, first = 0; first < order.length; first = entered.nextClearBit(first)) {
            path[0] = first;
            for (int depth = 0; depth >= 0; ) {
                int id = path[depth];
                entered.set(id);
                if (followed[id] == targets[id].length) {
                    order[left++] = id;
                    depth--;
                } else if (!entered.get(targets[id][followed[id]++])) {
                    path[++depth] = targets[id][followed[id] - 1];
                }
            }
        }
        return order;
    }

    Edges reversed() {
        int[] counts = new int[targets.length];
        for (int[] some : targets) {
            for (int target : some) {
                counts[target]++;
            }
        }
        var reversed = new Edges(counts.length, id -> new int[counts[id]]);
        for (int id = 0; id < targets.length; id++) {
            for (int target : targets[id]) {
                reversed.targets[target][--counts[target]] = id;
            }
        }
        return reversed;
    }

    Edges and(Edges others) {
        return new Edges(targets.length, id -> {
            int[] both = Arrays.copyOf(targets[id], targets[id].length + others.targets[id].length);
            System.arraycopy(others.targets[id], 0, both, targets[id].length, others.targets[id].length);
            return both;
        });
    }

    Edges only(Test test) {
        return new Edges(targets.length, id -> {
            int[] kept = new int[targets[id].length];
            int count = 0;
            for (int target : targets[id]) {
                kept[count] = target;
                count += test.keeps(id, target) ? 1 : 0;
            }
            return Arrays.copyOf(kept, count);
        });
    }

    /** Returns some objects, and all that they lead to. */
    BitSet reachedFrom(IntStream starts) {
        var reached = new BitSet();
        starts.forEach(reached::set);
        int[] unvisited = Arrays.copyOf(reached.stream().toArray(), targets.length);
        for (int left = reached.cardinality(); left > 0; ) {
            for (int target : targets[unvisited[--left]]) {
                if (!reached.get(target)) {
                    reached.set(target);
                    unvisited[left++] = target;
                }
            }
        }
        return reached;
    }
}
