# A nested loop was not paused for minutes

**Found by** an independent review.

**How it showed.** A plain Monte Carlo saved nothing in 30 s, and `cancel` then restarted its node.

**Cause.** An innermost counted loop of arithmetic has no poll, and an object looked at the clock only at every 256th poll, however far apart they were.

**Fix.** The node's ticker nudges each worker every 20 ms, and the next poll then looks at the clock. That also covers a loop around `Arrays.sort` or
any other long call. A loop that calls `exp`, `sin`, `pow` or the like is no longer left without a poll.

One counted loop of plain arithmetic still ran to its end, which for two billion turns took some seconds. Now it polls once in each 262,144 values
of its counter, first at 131,072, so short loops never do. That also replaced the test for a counter that could wrap. A suspended loop resumes at its head: resumed in its
body, it ran at less than half the speed.

Left: Requests that have no poll at all are still served a few dozen between two looks at the clock.

**Test.** `NestedLoopTest`, `CountedLoopTest`, and the case `CountedButSlow` of `SuspensionTest`.

**Cost.** Each poll reads one more field, and more loops have one. Every method with a loop, and its callers, can now be suspended, and so has two copies. On a busy machine, two runs
each of dot products of 4,096 ints took 5.1 and 4.7 s before, and 5.0 and 6.2 s after; one loop of two billion turns took 2.5 and 2.6 s, and then 2.6 and 2.9 s.
