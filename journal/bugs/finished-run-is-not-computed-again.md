# A restored run computes nothing again if a voter's log has it as finished

**Found by** the black-box checker's `restored_in_part`, with seed 1, at `5bf22c3f`. The same seed had held at `3d639ff8`, where the disk that survived was no voter's.

**How it showed.** Seven disks of eight go back to the middle of a run that has since finished. The eighth had taken a seat after the backup, and its log wins the election.
`cluster recover` keeps that group, and names 28 of the run's 240 results as missing. They stay unreachable, and `wait --out` exits with 1, though the restored disks have the run's program and initial state.

**Cause.** `RunRecord.completedBy` lets a run go on only if the ledger has it as running. A run that has stopped no longer names its plan or its packs, so the ledger has nothing to start it from.

**Fix.** A restored disk has what is needed only until a leader brings its log up to date, and a node is always started in between. So a node reads its logs before it opens them, and keeps the submitted
state of each run that they have as running in the file `starts` (`StartsFile`, `RunStart`). If a recovery finds no copy of a finished run's result or outcome, but finds such a start and all its blobs, the
ledger puts the run back in the queue (`Recomputation`). That works whether the group is kept or made anew, and for backups that 0.2.0 made.

- The run keeps its outcome meanwhile. If the repeat is cancelled or fails, the run has its old end again. Only other bytes under a saved name fail it.
- A confirmed run needs no twin for the repeat, since it is held to the hashes on which the two agreed.
- A group that is kept goes on saving while the disks are read one after another, so a new result may seem to have no copy. Only a loss that both of the recovery's readings show starts a run again.
- The leader takes a finished run's plan and initial state for garbage, half an hour after the nodes start. A disk now keeps what its `starts` names until every live disk has been surveyed and every saved blob has a copy.

| other option | why not (reasoning) |
| --- | --- |
| A finished run keeps its start in the ledger | The list of its input's chunks would stay in every voter's heap for good, and no log of 0.2.0 has it. |
| Every index gets each run's start | The same on every disk, and a backup of a run's first second would lack it. |
| The repeat is a run of its own | `wait` for the first run would still fail, and a large result may be cut into other chunks, which mend nothing. |

A start is of no use to a run that has changed builds since, because its plan is another build's. Such a run's results are reported as missing.

**Test.** `RecomputingTest.aRunThatASurvivingVoterHasAsFinishedComputesWhatARestoreTook` on real nodes, with the group kept and lost. Both fail without the fix. `RecomputationTest` has the ledger's rules, and
`RepairerTest.whatARestoredRunStartsFromIsKeptWhileAResultHasNoCopy` the garbage. `DurabilityTest.aRunThatTheLedgerHasAsFinishedComputesAgainWhatARestoreTook` stands in for the recovery, so it now passes the start too.
The black-box checker has a new scenario, `restored_beside_a_voter`.

**Cost.** A voter replays its log twice when it starts. A finished run may be listed as running again after a recovery. There is a new file, and new fields in the log and in messages.
