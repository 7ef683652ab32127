/** The requests and replies by which nodes and clients talk to the control group, and {@code Calls}, which sends them. */
package idem.cluster.protocol;
