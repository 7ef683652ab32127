/** A shard: a group of objects that is placed, checkpointed and recovered as one, and runs on one thread at a time. */
package idem.engine.shard;
