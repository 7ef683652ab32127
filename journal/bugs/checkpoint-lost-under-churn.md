# A checkpoint that loses all of its holders costs only time

**This breaks no promise,** by reading. Nothing was changed.

**Found by** those who [added the repair of checkpoints](churn-outruns-checkpoints.md), which overload can outrun. Repair also passes over large layers, and those of a queued run.

**Why it is no loss.** No client is told that a checkpoint is saved, and it can be computed again from the program and its input, which are kept as results are. The run goes back to its fallback or its beginning, and what it publishes again is compared with what was saved.
Nor can any number of copies rule it out, since machines may go faster than they are missed.

**Evidence.** `RentedMachinesTest.aRunThatLosesEveryWorkerAndAZoneGoesOnFromItsFallback` and `LargeStartTest.aShardStartsFromItsPacksAgainWhenItsCheckpointsAreLost` lose every copy, and end with the reference's results.
