/**
 * Runs whole nodes on one thread and a virtual clock: the engine, and under it the production overlay, health, membership,
 * replicas, leader and store. Only sockets, files and Ratis are models, and each node pays for its packets with its core.
 * {@code docs/simulator.md} says what that does and does not show.
 */
package idem.testkit.cluster;
