package idem.engine.reuse;

/**
 * What a run does with remembered tasks on one node.
 *
 * @param build the whole description of the node's build
 * @param reuses whether it has any base
 * @param recheckGap one hit in so many is computed all the same, and compared; none if it is 0
 * @param leastTaskNs a task that takes less is not worth remembering, nor is asking for it in vain
 * @param indexBytes how much of the heap the index of the disk's replies may take; the {@link CacheRoom} is as large
 */
public record CacheSettings(
        String build, boolean remembers, boolean reuses, int recheckGap, long leastTaskNs, long indexBytes) {
    /** Recording a small task costs about a twentieth of this. */
    private static final long LEAST_TASK_NS = 30_000;

    public static final int RECHECK_GAP = 256;

    public static CacheSettings of(String build, boolean remembers, boolean reuses, boolean rechecks, long heapBytes) {
        return new CacheSettings(build, remembers, reuses, rechecks ? RECHECK_GAP : 0, LEAST_TASK_NS, heapBytes / 16);
    }
}
