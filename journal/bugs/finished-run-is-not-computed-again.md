# A restored run computes nothing again if a voter's log has it as finished

**This bug is open.** The loss is reported, and no answer is wrong.

**Found by** the black-box checker's `restored_in_part`, with seed 1, at `5bf22c3f`. The same seed had held at `3d639ff8`, where the disk that survived was no voter's.

**How it shows.** Seven disks of eight go back to the middle of a run that has since finished. The eighth had taken a seat after the backup, and its log wins the election.
`cluster recover` keeps that group, and names 28 of the run's 240 results as missing. They stay unreachable, and `wait --out` exits with 1, though the restored disks have the run's program and initial state.

**Cause.** `RunRecord.completedBy` lets a run go on only if the ledger has it as running. A run that has stopped no longer names its plan or its packs, so the ledger has nothing to start it from.

**What a fix would need.** The recovery would have to take the running state from an older log before the election overwrites it, or a finished run would have to keep its initial state for good.
Every client takes a stopped run for final, so the repeat would be better as a run of its own. Neither was tried. Submitting the program again brings the results back, since they are found by their hashes.

**Test.** `DurabilityTest.aRunThatTheLedgerHasAsFinishedComputesAgainWhatARestoreTook`, which is expected to fail.
