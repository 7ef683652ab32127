# Requests from a stream were never held back

**Fixed for `forEach`. Other callbacks are still open,** as `callback-ignores-credit`.

**Found by** an independent review.

**How it showed.** 60 million requests from a stream's `forEach` ran a node out of memory. From a loop they did not.

**Cause.** A sender is held back by suspending it, which can't be done under a frame of the JDK's.

**Fix.** The check turns a `forEach` or `forEachOrdered` whose lambda may send into a loop over an iterator, in a method of the calling
class (`SendingLoops`, `ForEachCall`). Both executors run that. It covers the JDK's collections and maps, and streams whose iterator does
the same things in the same order. Sends from such a stream's earlier stages are held back too, at each element that reaches the end.

Left, by reasoning: a constructor, `nextSender`, any other terminal operation, and a stream with `flatMap` or from elsewhere, whose iterator
would run ahead of the lambda. Blocking the thread there would bound nothing: the shard could take no checkpoint, so no commit would trim
its log. The words would have to go to disk, and into checkpoints without passing through memory. That was not tried.

**Test.** `OpenMemoryBugsTest.requestsFromAStreamAreHeldBack` and the two cases after it, of which the last is expected to fail.
`FlowControlTest` compares seventeen kinds of `forEach` with plain Java, and restores them from snapshots.

**Cost.** An iterator in place of the JDK's own loop; the script's stream was no slower than its `for` loop. A lambda that changes the
collection under it may meet its `ConcurrentModificationException` at another element than in Java, or, for some collections, not at the last.
A wait in such a lambda that the check can't see now works, where it used to be stopped.
