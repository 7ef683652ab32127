package idem.cluster.store;

/** A lasting blob on one disk, and when its process wrote or found it, by that one's monotonic clock. */
public record LastingCopy(String sha256, long writtenMs) {}
