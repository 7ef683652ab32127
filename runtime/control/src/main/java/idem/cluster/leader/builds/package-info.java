/** The work on a program that the leader hands to a node of the right build: checking it, and repeating its wiring. */
package idem.cluster.leader.builds;
