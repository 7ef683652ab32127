package idem.cluster.node.memory;

/** A node with a tiny heap is taken to be one of hundreds on its machine, which spare its memory and cores if they can. */
public final class SmallHeapMode {
    private static final int TINY_HEAP_MIB = 120;

    private SmallHeapMode() {}

    public static boolean isCrowded(long heapMiB) {
        return heapMiB < TINY_HEAP_MIB;
    }

    public static boolean isCrowded() {
        return isCrowded(Runtime.getRuntime().maxMemory() >> 20);
    }
}
