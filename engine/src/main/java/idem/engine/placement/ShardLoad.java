package idem.engine.placement;

/**
 * What a shard did since its host last reported on it.
 *
 * @param neededNs how long it would have held a worker, had it kept up with all the tasks that were started
 * @param busyNs how long the {@code steps} took
 * @param steps the tasks that it finished, or, if it never had any, how often it started or resumed a request
 */
public record ShardLoad(int shard, long elapsedNs, long neededNs, long busyNs, long steps, Traffic traffic) {}
