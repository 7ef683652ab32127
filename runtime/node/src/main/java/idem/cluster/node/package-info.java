/** A node: the assembly of transport, store, control group and engine into one process. */
package idem.cluster.node;
