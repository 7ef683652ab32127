# `remove` retired the only disk that held a forgotten run

**Found by.** An independent review.

**How it showed.** A disk that had missed a recovery returned with the only copies of a run. `status` warned, but `idem cluster
remove` of its node exited with 0.

**Cause.** A drain looked only at the ledger's blobs.

**Fix.** A drain waits until the leaving node has told this leader what its index knows. While that disk, or any live one, knows
more of a run than the ledger, `drain` and `remove` answer that `idem cluster recover` must come first. The leader does not
restore runs by itself.

**Test.** `LeavingDisksTest.aDiskThatKnowsAForgottenRunStaysUntilThatHasBeenRecovered`, which fails without the fix.

**Cost.** No node can be drained while the cluster has forgotten something that a live disk knows. `remove --lost` of a node that
is down does not wait.
