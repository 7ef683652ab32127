# A moved object waited for ever for an array that it had dropped

**Found by** an independent review.

**How it showed.** After a plain drain, a sound run failed as "not deterministic", or with a deadlock that it does not have.

**Cause.** A restore made a dead shared array blank, and its holder waited for that value's cell. A checkpoint before the first turn no longer named the array, and released the cell. The value then came into another.

**Fix.** `FutureTable.save` counts the cell of every blank array as in use until it is filled, so it stays in the table and pinned at its home. Interim checkpoints and every kind of restore go the same way.
`idem status` says of such an object that it waits for a shared value.

**Test.** `FutureTableTest.theHolderOfABlankArrayRunsThoughAnImageNoLongerNamesIt`.

**Cost.** A dead value may be kept for one more epoch, and fetched once.

**Not confirmed by the review's script.** It could not tell (exit code 2) in five tries on shared cores and one on an idle machine, since its 260 s ran out
before its runs ended. None of them had failed by then. Its program [has become slower](../costs-of-the-fixes.md).

That was slowness, as far as we saw, and no hang. Each of its seven runs spins 42 billion times on one thread. A copy with a tenth of that, and 900 s for its 260, exited with 0:
all six runs ended through 8 drains, with the reference's results. It was not tried on the old code, so it may be less likely to show the bug.

```diff
-                for (long i = 0; i < 3_000_000; i++) {
+                for (long i = 0; i < 300_000; i++) {
-[ $SECONDS -lt 260 ]
+[ $SECONDS -lt 900 ]
```
