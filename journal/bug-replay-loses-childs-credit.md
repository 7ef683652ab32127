# A replayed parent has no credit for its child

**This bug is open.** No fix has been tried, for lack of time.

**Found by** an independent review.

**How it showed.** In the simulator, one crash made a run stand still eight times. Its answer was right.

**Cause.** The child's credit comes again before the parent has replayed the spawn, and is dropped. The child then sees only repeats, and gives no more.

**A way to fix it.** Have an inbox send its limit again when it drops a repeat.

**Test.** A case of `OpenMemoryBugsTest`, which is expected to fail.
