package idem.cluster.store;

/** A lasting blob on one disk, and when it was last written there, by that machine's clock. */
record LastingCopy(String sha256, long writtenMs) {}
