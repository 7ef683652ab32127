/** Admits, drains, removes and forgets nodes. */
package idem.cluster.leader.nodes;
