/**
 * Futures across shards.
 *
 * <p>Say A calls B and passes the future f to C, which passes it to D. The <em>home</em> of f is A's shard, where B's
 * reply arrives. C's and D's shards each see f unfilled and <em>want</em> it. Their node's {@link
 * idem.engine.futures.Relay} subscribes at the home once, and the value comes down a tree of nodes, so its latency does
 * not depend on how f travelled. A future that is already filled travels with its value, if that is small.
 *
 * <p>A <em>large</em> value is in no batch, and in no checkpoint but its home's. A node fetches it when an object there
 * first reads it, from the home or from a node that asked earlier, and keeps one copy for all its shards.
 *
 * <p>A small value that leads to many others travels by name too, wherever its home is sure to have it ({@code ChainCuts}).
 *
 * <p>That path is best effort. What makes it safe is the <em>pin</em>: in every epoch, each shard names to their homes,
 * over its reliable links, the futures that its checkpoint holds without their values, unless another
 * shard of its node has. The home answers a pin with the
 * value if that is overdue, and forgets a value once an epoch commits in which nobody pinned it.
 *
 * <p>A value is a fact that every replay agrees on, so it may be accepted from any source, any number of times.
 */
package idem.engine.futures;
