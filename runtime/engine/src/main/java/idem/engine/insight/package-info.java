/**
 * What an operator is shown of a running program. Each shard describes itself when asked, and descriptions add up to one
 * of bounded size, so a node's answer is as small for a million objects as for ten. Nothing is decided by any of it.
 */
package idem.engine.insight;
