# A nested loop was not paused for minutes

**Found by** an independent review.

**How it showed.** A plain Monte Carlo saved nothing in 30 s, and `cancel` then restarted its node.

**Cause.** An innermost counted loop of arithmetic has no poll, and an object looked at the clock only at every 256th poll, however far apart they were.

**Fix.** The node's ticker nudges each worker every 20 ms, and the next poll then looks at the clock. That also covers a loop around `Arrays.sort` or
any other long call. A loop that calls `exp`, `sin`, `pow` or the like is no longer left without a poll.

Left: one counted loop of plain arithmetic still runs to its end, which for two billion turns takes some seconds. Cutting it into
strips would make every method with a loop suspendable. Requests that have no poll at all are still served a few dozen between two looks at the clock.

**Test.** `NestedLoopTest`, and the case `CountedButSlow` of `SuspensionTest`.

**Cost.** Each poll reads one more field, and more loops have one. That was not measured.
