# A recovery ends a run that would have computed its lost results again

This bug is open.

**Found by** a tester of the operator's tools.

**How it showed.** Five disks of six were restored from a backup in which a run was running, and the run went on. The sixth knew that it had finished, and started late. The next recovery made the run `finished`, with 2,752 results `on none of these disks`. Left alone, it would have computed them again.

**Cause.** Every index names all results, but a disk has copies of only some. A recovery gives the ledger all that is confirmed, and the end, whether or not it found the bytes.

**Why it is not fixed.** The recovery could hold back those results and the end, and let the run go on. But the disk then stays ahead of the ledger, so the run's results are refused and no node can be drained, with advice to recover that changes nothing, for as long as the run takes. A run that was cancelled would go on too. That needs a state of its own, and was not tried. The report names each missing result, and running the program again gives the same bytes.

**Test.** `TrueRecoveryTest.aRunIsLeftToComputeTheResultsOfWhichNoCopyIsLeft`, which is expected to fail.
