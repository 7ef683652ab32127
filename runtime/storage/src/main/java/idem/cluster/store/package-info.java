/**
 * Replicated, content-addressed blobs: checkpoints, plans, inputs and results. {@link idem.cluster.store.BlobStore} is
 * a node's part, {@link idem.cluster.store.BlobClient} a client's, and {@link idem.cluster.store.Repairer} the leader's.
 * Each is a set of state machines on one loop, and reaches files only through a {@link idem.cluster.store.Volume}.
 */
package idem.cluster.store;
