/** The leader's dealings with runs: it answers clients about them, keeps their coordinators, and holds or deletes them. */
package idem.cluster.leader.runs;
