/**
 * The active objects of one shard, and the loop that runs them. A request is a plain call; only one that must wait, or
 * has had its share of time, leaves frames behind as data.
 */
package idem.engine.serving;
