/** Notices a node that only half works, and restarts or ends its process. */
package idem.cluster.node.watchdog;
