package idem.oasis.model;

/**
 * A kind of item. All the items of one kind have the same distribution of damage in any event.
 *
 * @param source the kind whose damage drives this one's, or -1 if the hazard does
 * @param depth how many sources lie behind it
 * @param curves which of the portfolio's curves it blends
 */
public record Exposure(int cell, long vulnerabilityId, int source, int depth, int[] curves, double[] weights) {}
