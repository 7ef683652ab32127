package idem.engine.tasks;

/**
 * How pressing the task is that a shard would run first.
 *
 * @param number that of its future, which stands for its age. Objects that work in step count alike, and unlike a clock
 *     the count is the same after a move or in a replay.
 */
public record NextTask(long number, boolean awaited) {}
