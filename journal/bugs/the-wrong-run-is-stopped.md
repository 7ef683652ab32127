# A harmless run was stopped just after a greedy one

**Found by** CI, [twice](once-stopped-neighbour-keeps-a-greedy-run.md), and in one of 18 repeats of `MemoryGuardTest.aGreedyRunFailsAlone`.

**How it showed.** A run that holds nothing was stopped for memory 0.4 s after the run that had filled the heap, and went back to its checkpoint.

**Cause.** `MemoryGuard` waited for a stopped run's memory only if it had chosen that run by its trials. After a failed allocation, or the tripwire, it went straight on to look for a culprit on the heap that was still full.
The stopped run was no longer held, so whatever its threads added fell into the other's measured turn. We staged that, and did not catch the first case again, so it may have had another cause too.

**Fix.** Every stop goes through one method, which holds the other runs until the heap has room, for up to 2 s.

**Test.** `StoppedRunsRemainsTest`.

**Cost.** Other runs rest for as long as a stopped one takes to let go.
