/**
 * Remembers what tasks have returned, so that a later run can take a reply instead of computing it.
 *
 * <p>A task is a pure function, so its reply follows from its {@linkplain idem.engine.reuse.TaskKeys key}. The node of a task's shard
 * appends the reply to a {@link idem.engine.reuse.Segment} on its own disk, where it stays. A later run's shards ask whichever nodes
 * have served their objects before, through a {@link idem.engine.reuse.Seeker}, and those answer from a {@link
 * idem.engine.reuse.ReplyIndex}.
 *
 * <p>Only the key and the seal need to be right. The shard that asked checks that a reply is sealed with its own task's key, so a mistake in
 * an index, a catalogue or a file costs only time.
 */
package idem.engine.reuse;
