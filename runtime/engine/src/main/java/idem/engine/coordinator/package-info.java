/** The leader's part in a run: when to take checkpoints, when shards may move, and whether the run has ended. */
package idem.engine.coordinator;
