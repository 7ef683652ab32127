/**
 * A node's side of membership: finding the leader, joining, and the views that it learns from its neighbours and passes on
 * to them. {@link idem.cluster.membership.Membership} is the way in.
 */
package idem.cluster.membership;
