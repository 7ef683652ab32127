# Requests from a stream were never held back

**Fixed for `forEach`.** Other callbacks are [a bug of their own](callback-ignores-credit.md).

**Found by** an independent review.

**How it showed.** 60 million requests from a stream's `forEach` ran a node out of memory. From a loop they did not.

**Cause.** A sender is held back by suspending it, which can't be done under a frame of the JDK's.

**Fix.** The check turns a `forEach` or `forEachOrdered` whose lambda may send into a loop over an iterator, in a method of the calling
class (`SendingLoops`, `ForEachCall`). Both executors run that. It covers the JDK's usual lists, sets and maps, and streams of ranges and arrays whose iterator does
the same things in the same order, [and no others](sending-foreach-differs-from-java.md). Sends from such a stream's earlier stages are held back too, at each element that reaches the end.

**Test.** `OpenMemoryBugsTest.requestsFromAStreamAreHeldBack` and the case after it.
`FlowControlTest` compares some twenty kinds of `forEach` with plain Java, and restores them from snapshots.

**Cost.** An iterator in place of the JDK's own loop; the script's stream was no slower than its `for` loop.
A wait in such a lambda that the check can't see now works, where it used to be stopped.
