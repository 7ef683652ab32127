/**
 * Input that stays in an S3 bucket. Nodes list and hash its objects for a client ({@link idem.cluster.bucket.BucketService}), which
 * names each chunk by its hash and its place ({@link idem.cluster.bucket.BucketInput}). A node that needs a chunk reads that range
 * with its own keys, and checks the hash ({@link idem.cluster.bucket.NodeBuckets}).
 */
package idem.cluster.bucket;
