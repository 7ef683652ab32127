/** A node's side of membership: finding the leader, joining, heartbeats, and the directory that they bring back. */
package idem.cluster.membership;
