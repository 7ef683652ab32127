/** Stretches of a run, recorded with all that went into them, and their replay apart from any shard. See {@code journal/a-second-opinion.md}. */
package idem.engine.replay;
