# Steady faults kept a run from ending after its last result

**Found by** our own measurements of [the end of a run](../before-and-after-a-run.md) under faults.

**How it showed.** In the simulator, a run that had saved all its results lost a node after each of twenty commits, and did not end.

**Cause.** The end needed three whole epochs in a row with the same counts, and each loss began that again. The count can't be carried across a loss, since the lost shard
takes with it what it had noticed since its checkpoint.

**Fix.** One epoch's checkpoints can show the end by themselves. Only a channel's words, credit or a future's value can wake an object. So the run is over if nothing can run, both ends of every channel agree,
no sender is held back, and no shard lacks a value of another's. Every replay must also have agreed, and the audit of the results must pass. A run that has had a recovery ends at the first such commit.
A run without one keeps the three epochs, which cost it little, and this rule never fails a run.

The first commit after a loss was of no use for that. It was partial, or was called for so soon that the restored shard was still busy. So a run that was at rest at its last commit now abandons the checkpoints
that a loss interrupts, once for each commit, and takes the next when its hosts are idle again, or when they are due anyway.

A run that ends in a deadlock [needed more](deadlocked-run-outlasts-steady-faults.md).

**Test.** `EndingTest`, of which eleven cases failed without the fix. `PartialCommitTest` had reached its quota of partial commits only because of this bug. Of twelve losses, its run of requests saved its last result before the sixth, and its run of values before the first.
They now have 6,000 steps for 3,000, and 1,500 days for 60, with the same losses and the same quota.

**Cost.** A number in each report of a checkpoint, so the protocol changed, and no stored format did. Each checkpoint looks through its table of futures once more, which was not measured.
