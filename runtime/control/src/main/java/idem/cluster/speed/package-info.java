/**
 * Finds the nodes that are far slower than the rest. Each node times a fixed piece of work ({@code SpeedProbe}), and the leader
 * compares the times ({@code SlowNodes}). The verdict holds for all runs. It is only a hint, since a shard gives the same bytes
 * wherever it runs, so it is not in the ledger. See journal/one-rating.md.
 *
 * <p>In a large cluster, runs also leave out the nodes that their hypervisors keep stalling ({@code Steals}).
 */
package idem.cluster.speed;
