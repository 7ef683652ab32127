/** Watches a node's heap, and stops the run that fills it. */
package idem.cluster.node.memory;
