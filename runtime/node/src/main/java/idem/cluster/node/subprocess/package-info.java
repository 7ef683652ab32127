/** The processes that a node starts to check, wire or replay a program outside its own heap. */
package idem.cluster.node.subprocess;
