package idem.verifier.outcome;

/**
 * What one wired object did.
 *
 * @param served how many requests it began to serve
 * @param hash over those requests, its replies and its results, in order
 * @param milestones the hash as it stood once request 1, 2, 4, 8 and so on had been added, to locate a difference
 */
public record History(String name, long served, long hash, long[] milestones) {}
