/**
 * Replicated, content-addressed blobs: checkpoints, plans, inputs and results. {@link idem.cluster.store.BlobStore} is
 * a node's part, {@link idem.cluster.store.BlobClient} a client's, and {@link idem.cluster.store.Repairer} the leader's.
 */
package idem.cluster.store;
