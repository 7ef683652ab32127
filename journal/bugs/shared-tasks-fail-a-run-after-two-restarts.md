# Shared tasks failed a run by restarting its node twice

**Found by** reading, when [shared tasks filled the heap](shared-tasks-fill-the-heap.md). It was not seen on real nodes.

**Cause.** A node that restarted for a full heap forgot that it had run tasks side by side, and did so again. The second restart failed a run whose tasks fit in turn.

**Fix.** `MemoryHistory` holds that knowledge for all of a run's hosts on a node, and the node's note carries it into its next life. A restart while tasks were shared does not count against the run, and ends the sharing.

**Test.** `MemoryHistoryTest` and `CrashLoopGuardTest.tasksThatMustRunInTurnStillDoAfterAFurtherRestart`. No test makes a real node restart at that moment.

**Cost.** A run that fits nowhere may restart a node once more before it fails.
