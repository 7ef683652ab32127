package idem.engine.partition;

import java.util.Arrays;

/**
 * Every object once, each followed by those that should stay with it, depth first, and otherwise in wiring order. Any
 * stretch of the walk therefore keeps most calls to itself.
 *
 * @param depths by object: how many {@link Roles#parents} are above it
 */
record LocalityOrder(int[] order, int[] depths) {
    private static final int NONE = -1;

    static LocalityOrder of(int[] parents) {
        int size = parents.length;
        int[] lastChild = new int[size];
        int[] earlierSibling = new int[size];
        Arrays.fill(lastChild, NONE);
        for (int object = 0; object < size; object++) {
            int parent = parents[object];
            if (parent != NONE) {
                earlierSibling[object] = lastChild[parent];
                lastChild[parent] = object;
            }
        }
        int[] order = new int[size];
        int[] depths = new int[size];
        int[] stack = new int[size];
        Arrays.fill(depths, NONE);
        int walked = 0;
        // What the roots don't lead to hangs from a ring, which the second pass enters anywhere.
        for (boolean rootsOnly : new boolean[] {true, false}) {
            for (int start = 0; start < size; start++) {
                if (depths[start] != NONE || (rootsOnly && parents[start] != NONE)) {
                    continue;
                }
                depths[start] = 0;
                stack[0] = start;
                for (int height = 1; height > 0; ) {
                    int object = stack[--height];
                    order[walked++] = object;
                    for (int child = lastChild[object]; child != NONE; child = earlierSibling[child]) {
                        if (depths[child] == NONE) {
                            depths[child] = depths[object] + 1;
                            stack[height++] = child;
                        }
                    }
                }
            }
        }
        return new LocalityOrder(order, depths);
    }
}
