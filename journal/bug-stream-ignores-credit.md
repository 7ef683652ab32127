# Requests from a stream are never held back

**This bug is open.** No fix has been tried, for lack of time.

**Found by** an independent review.

**How it showed.** 60 million requests from a stream's `forEach` ran a node out of memory. From a loop they did not.

**Cause.** A sender is held back by suspending it, which can't be done under a frame of the JDK's.

**A way to fix it.** Rewrite such calls into loops of the program's own.

**Test.** A case of `OpenMemoryBugsTest`, which is expected to fail.
