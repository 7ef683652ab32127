/** The threads that run programs, and each run's share of them. */
package idem.cluster.node.threads;
