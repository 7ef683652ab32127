/** Keeps track of which disks hold each blob, and lets the ledger name only blobs that have enough copies. */
package idem.cluster.leader.copies;
