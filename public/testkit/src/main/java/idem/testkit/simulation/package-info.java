/**
 * Runs the engine on one thread and a virtual clock, in a cluster whose every fault is drawn from a seed.
 *
 * <p>The hosts, shards, coordinator and run state are the production classes. The network, the disks, the replicated
 * log and the failure detector are models, which keep the contracts of {@link idem.engine.ports} and no more.
 * {@code docs/simulator.md} says what that does and does not show.
 */
package idem.testkit.simulation;
