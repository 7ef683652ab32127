/** Finding saved results on whatever disks survive, and making a new control group that lists them. */
package idem.cluster.recovery;
