/**
 * A cluster of real node processes on this machine, which can be killed, paused and cut off one by one. Each node counts
 * as a machine of its own, so such a cluster survives the loss of processes and folders, but not of the machine.
 */
package idem.cluster.local;
