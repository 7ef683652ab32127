/**
 * Decides which node runs each shard. {@link idem.engine.placement.Placer} is a pure function of a {@link
 * idem.engine.placement.PlacementProblem}, which {@link idem.engine.placement.Rebalancer} makes from what hosts report.
 */
package idem.engine.placement;
