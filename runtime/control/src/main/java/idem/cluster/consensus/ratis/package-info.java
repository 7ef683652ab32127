/** Apache Ratis as a replica's server: its calls on the cluster's own transport, its files, and guards against its faults. */
package idem.cluster.consensus.ratis;
