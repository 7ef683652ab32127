# A recovery never took what a late worker knew of a cancelled run

**Found by.** A tester of the roles, soon after [a worker's word](../a-workers-word.md) had been limited. The release does not have it.

**How it showed.** A server was restored to the middle of a run and recovered, and that run was cancelled with 3 results. Then an honest worker returned, whose index had 18. Every command asked for a recovery, and no recovery took those.

**Cause.** A worker could add nothing to a run of which the servers had a confirmed end. But the leader still counted its disk as ahead.

**Fix.** Only a finished or disputed run is closed to a worker's word. Any other may have got further in another history.

**Left.** By reading, the same advice goes on if only a worker's disk knows of a dispute of a finished run, or if a worker's index is forged. Removing that worker ends it.

**Test.** `DiskInventoryTest.aWorkerAddsWhatARunHadSavedBeforeItWasRestoredAndCancelled`.
