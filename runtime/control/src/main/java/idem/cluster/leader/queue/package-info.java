/** Decides which of the submitted runs are on the nodes, and which wait. */
package idem.cluster.leader.queue;
