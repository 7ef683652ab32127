/**
 * What a node does while its replica leads: it admits nodes, issues views, keeps the control group full, coordinates runs and
 * answers clients. All of it runs on the node's one control thread, and is thrown away when the leadership ends.
 */
package idem.cluster.leader;
