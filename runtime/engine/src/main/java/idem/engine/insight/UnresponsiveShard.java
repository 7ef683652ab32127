package idem.engine.insight;

import org.jspecify.annotations.Nullable;

/**
 * A shard that did not describe itself in time.
 *
 * @param coreActivity what it has a core for, or null if it is waiting for one
 * @param location the innermost line of the program on that core, or empty
 */
public record UnresponsiveShard(int shard, @Nullable CoreActivity coreActivity, String location) {}
