# The reference failed on a deep recursion that waits at its bottom

**Found by.** An independent review.

**How it showed.** `StackOverflowError: Humongous stack chunk` at a depth of 10,000, with a heap of 2 GiB.

**Cause.** A virtual thread's stack goes to the heap when it parks, and G1 takes none that fills half a region.

**Fix.** When parking fails in that way, the thread parks again on its carrier, and the pool gets another carrier meanwhile.
That needs no flag, so it holds in a user's own JVM too.

**Test.** `DeepWaitTest`: six objects wait 29,000 calls deep at once, with two cores and a heap of 256 MiB. It failed before.

**Cost.** An object that waits so deep holds a platform thread, for good if it is never woken.
