/** Keeps the control group full, and keeps on the disks what a recovery of that group would need. */
package idem.cluster.leader.voters;
