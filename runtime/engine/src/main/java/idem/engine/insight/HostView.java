package idem.engine.insight;

import java.util.List;

/**
 * One node's part in a run.
 *
 * @param objects those of the shards that answered
 * @param checkpointAgeMs since this node heard of the last commit, or, before the first, of the run
 * @param backlogFull whether it has stopped running objects until a checkpoint commits or results are saved
 */
public record HostView(
        int shards,
        List<UnresponsiveShard> silent,
        ObjectSummary objects,
        CoreUsage effort,
        long checkpointAgeMs,
        long backlogBytes,
        boolean backlogFull) {}
