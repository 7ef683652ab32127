/**
 * Reliable, ordered delivery of batches between two shards, and the log that lets a receiver be replayed.
 *
 * <p>A sender keeps each batch until an epoch commits in which the receiver's checkpoint <em>covers</em> it. Shards take
 * their checkpoints when they hear the call, without aligning, so a batch sent before the sender's checkpoint may arrive
 * after the receiver's. Acks tell the sender which those are, and it stores them with its own. Where writes are dear, it doesn't ask a
 * receiver about a few small batches, but stores all those that are not acked yet. Hence every batch is in
 * its receiver's checkpoint, or in its sender's, or will be made again from its sender's.
 *
 * <p>Batch numbers belong to one incarnation of the sender. A restored receiver tells the senders that have survived how
 * many it has. But a replay makes different batches, so it is the channels inside them that drop repeats.
 */
package idem.engine.links;
