package idem.verifier.outcome;

import idem.verifier.stored.Tag;

/**
 * What one wired object did.
 *
 * @param served how many requests it began to serve
 * @param hash over those requests, its replies and its results, in order
 * @param milestones samples of the hash along the way, as {@link Milestones} takes them
 */
public record History(
        @Tag(1) String name,
        @Tag(2) long served,
        @Tag(3) long hash,
        @Tag(4) byte[] milestones) {}
