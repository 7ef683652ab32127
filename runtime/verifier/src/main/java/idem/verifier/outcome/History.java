package idem.verifier.outcome;

/**
 * What one wired object did.
 *
 * @param served how many requests it began to serve
 * @param hash over those requests, its replies and its results, in order
 * @param milestones samples of the hash along the way, as {@link Milestones} takes them
 */
public record History(String name, long served, long hash, byte[] milestones) {}
