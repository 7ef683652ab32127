/**
 * Sockets between nodes, and from clients to nodes. {@link idem.cluster.transport.Transport} is the way in.
 *
 * <p>Delivery is best effort. Order and exactly-once come from the numbers that the engine puts in its packets, so a
 * connection that breaks simply takes its queue with it, tells the listeners, and is opened again by the next send.
 */
package idem.cluster.transport;
