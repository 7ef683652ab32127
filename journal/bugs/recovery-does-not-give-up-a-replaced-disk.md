# A recovery did not give up a replaced disk until the leader changed

**Found by** a tester of [the fix for replaced disks](key-starts-a-second-run-beside-a-replaced-disk.md).

**How it showed.** The only disk that knew a forgotten run was replaced, and the operator recovered without it. `status` still asked for a recovery, and the run's key stayed refused.

**Cause.** The leader kept that disk's report for the rest of its term, and counted it whether or not a recovery had followed.

**Fix.** `RecoveryHandler.isGivenUp` passes over the report of a disk that was replaced before the latest recovery. A later leader would not have it either.

**Test.** `TrueRecoveryTest.aRecoveryGivesUpAReplacedDiskThoughTheLeaderHasItsReport` fails without the fix.

**Cost.** None.
