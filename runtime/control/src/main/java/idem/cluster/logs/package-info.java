/**
 * Keeps what programs log. Each node keeps a bounded part of each run's, on its disk and on two other nodes, and a client
 * gathers the parts. The control group and the checkpoints know nothing of it, so it outlives a run that crashed or was cancelled.
 */
package idem.cluster.logs;
