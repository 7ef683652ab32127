# A run waited for a checkpoint that it could compute again

**Found by** our own measurements. On 112 machines, a split in half cost the side with the leader 78 s without a result.

**How it showed.** With every holder of a layer away, a run did nothing for 15 to 90 s, or for a tenth of its age. It then started from its beginning, and could no longer use the checkpoint if the holders did return.

**Cause.** Going back threw the commit away, so the wait was the only guard against losing hours of work to a reboot.

**Fix.** The ledger [shelves the commit](../shelving-a-commit.md). The run goes back within seconds, and goes on from the shelved commit if its holders return first.

**Test.** `OutageTest`. Its cases had asserted the wait, and now assert that the run computes within 6 s of the crash, and that it returns to the very same checkpoints. `OutageTimerTest` went with its timer.
`RecoveryCostTest` had asserted that a young run saves nothing during such a cut of 8 s. It now saves 70 results in the cut's second half.

**Cost.** An outage of between 10 s and the old wait now restarts every shard twice, and loses the work since the last commit. The disks keep one more commit meanwhile. The ledger has two more fields, in format 15.
