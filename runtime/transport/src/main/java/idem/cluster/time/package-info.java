/**
 * Time and chance, as the cluster's protocols are handed them. Each protocol is a state machine on a {@link
 * idem.cluster.time.Loop}, which is a thread on a real node, and a queue of events in the simulator.
 */
package idem.cluster.time;
