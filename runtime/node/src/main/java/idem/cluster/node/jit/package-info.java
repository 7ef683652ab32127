/** Has the JIT compile the runtime while a new node is idle, by running a small program of its own. */
package idem.cluster.node.jit;
