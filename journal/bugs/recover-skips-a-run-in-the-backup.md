# A recovery left out the later results of a run that was running in the backup

**Found by.** An independent review.

**How it showed.** The voters were restored from a backup that was made during a run, which had gone on and been cancelled. `idem
cluster recover` reported 13 results and the cancellation, but the run was running again, and listed one.

**Cause.** `RunRecord.completedBy` dropped all that was found of a running run. The report came from the disks, and `status`
compared only identities.

**Fix.** A running run is given the confirmed results that it lacks, and is stopped if a disk has its confirmed end. A sound
ledger is never behind either, so no healthy run is interrupted. The report lists what the ledger holds afterwards. Each index
tells the leader how many confirmed results it knows of each run, from any history, and whether it knows the end (`Extent`), so
`status` warns whenever a disk is ahead, also for a run that has stopped again with fewer results.

**Test.** `TrueRecoveryTest.aRunThatWasRunningInTheBackupGetsItsLaterResultsAndItsEnd`, which fails without the fix.
Another case there shows that a sound run
is left to run.

**Cost.** An index keeps its results' names in memory, and its requests are a few bytes a run longer. New messages.

**The script.** The review's script waits for the restored cluster to serve, which it no longer does once it has met a disk that is ahead.
A copy waits for that halt instead. The halt forces a new group, so that copy no longer reaches the fix in `completedBy`, which only
`TrueRecoveryTest` covers.

```diff
28c28
< need(c.settled(6), "the restored cluster did not come up")
---
> need(until(120, lambda: any("control group has halted" in c.log(i) for i in range(6))), "the restored cluster did not halt")
```
