package idem.cluster.store;

/** A durable blob on one disk, and when its process wrote or found it, by that one's monotonic clock. */
public record DurableCopy(String sha256, long writtenMs) {}
