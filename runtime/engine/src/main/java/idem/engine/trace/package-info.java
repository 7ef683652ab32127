/**
 * The critical path of each result: what it waited for, where, and for how long.
 *
 * <p>An object that waits is woken by one arrival, the last that it needed. That arrival is its {@link
 * idem.engine.trace.Cause}, and also that of the objects which it wakes in its own shard. Every batch of requests or values carries
 * a {@link idem.engine.trace.Chain}: the one that came with its sender's cause, extended by the hop and by what the
 * sender's shard has done since. So a result is published with its own history, and nothing is gathered from nodes, which
 * may be dead by then. A chain ends at a result, where the next begins, and {@link idem.engine.trace.CriticalPath} joins
 * them up.
 *
 * <p>A chain names its few longest spans, and only sums the rest by kind, so it stays near a hundred bytes at most. No
 * request pays for it, and none of it is in a stream, a hash or a shard's image.
 */
package idem.engine.trace;
